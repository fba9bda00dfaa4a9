//! Scripts in which the test plays the Byzantine members, on a simulated network and on real processes.

/// Defines one test per network for each script, which is a function with a [`network::Network`] as its type parameter.
macro_rules! define_tests_on_both_networks {
    ($($script:ident),+ $(,)?) => {
        mod simulated {
            $(#[test]
            fn $script() {
                super::$script::<crate::simulated::SimulatedNetwork>();
            })+
        }

        mod real {
            $(#[test]
            fn $script() {
                super::$script::<crate::processes::ProcessNetwork>();
            })+
        }
    };
}

mod carriers;
mod coalition;
mod fences;
mod floods;
mod network;
mod processes;
mod simulated;
mod slot_splits;
