//! An honest sender's message must spread whatever the relays do.

use nuhaven_harness::simulator::{Options, Simulation};

use crate::support::{SimulationExt, parse_scenario};

/// Only Byzantine members relay.
#[test]
fn every_message_spreads_without_honest_relays() {
    let scenario = parse_scenario(
        "--nodes 160 --rate 2 --duration 6 --no-relay --byzantine 0.2 --behavior equivocate-late --payload-size 1000 \
         --seed 3",
    );
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.run_until_ms(60_000);
    simulation.assert_all_delivered();
}
