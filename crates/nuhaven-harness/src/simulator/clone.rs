//! Two processes with one key and copies of one data directory. They share an address, so they take turns.

use std::sync::Arc;

use nuhaven_oracle::Event;
use nuhaven_store::MemoryFileSystem;

use super::client::LogPosition;
use super::disk::SharedMonitor;
use super::node::Process;
use super::socket::SharedBuffers;
use super::{Action, Simulation};
use crate::scenario::Operation;

/// The instance of a cloned node that is suspended.
pub struct SuspendedInstance {
    file_system: MemoryFileSystem,
    process: Option<Process>,
    socket_buffers: SharedBuffers,
    monitor: SharedMonitor,
    log_position: LogPosition,
}

impl SuspendedInstance {
    /// Both instances are on one host, so a full disk ends for both. A process whose write has failed must restart.
    pub(super) fn free_disk(&mut self) {
        self.process.take_if(|process| process.disk.has_failed);
        self.file_system.set_capacity(None);
    }
}

impl Simulation {
    pub(super) fn start_clone(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let (Some(client), None) = (&node.client, &node.suspended_instance) else { return };
        let file_system = node.file_system.take_snapshot();
        let monitor = node.monitor.as_ref().map(|monitor| Arc::new(monitor.lock().create_clone().into()));
        node.monitors.extend(monitor.clone());
        let (socket_buffers, log_position) = (SharedBuffers::default(), client.get_log_position());
        node.suspended_instance =
            Some(SuspendedInstance { file_system, process: None, socket_buffers, monitor, log_position });
        self.switch_clone(index);
    }

    pub(super) fn switch_clone(&mut self, index: usize) {
        let (at, node) = (self.now(), &mut self.nodes[index]);
        let (Some(client), Some(other)) = (&mut node.client, &mut node.suspended_instance) else { return };
        std::mem::swap(&mut node.file_system, &mut other.file_system);
        std::mem::swap(&mut node.process, &mut other.process);
        std::mem::swap(&mut node.interface.buffers, &mut other.socket_buffers);
        std::mem::swap(&mut node.monitor, &mut other.monitor);
        let resumed_position = std::mem::replace(&mut other.log_position, client.get_log_position());
        client.handle_disconnect(at);
        client.handle_disk_loss(at, resumed_position);
        self.disconnect_subscribers(index);
        self.record_event(Event::Suspend(vec![index]));
        self.record_event(Event::LoseDisk(index));
        if self.availability.is_running(index) {
            self.record_event(Event::Resume(vec![index]));
        }
        self.apply_action(&Action::Trace(Operation::Restart, vec![index]));
        self.apply_action(&Action::Trace(Operation::Resume, vec![index]));
    }

    pub(super) fn end_clone(&mut self, index: usize) {
        if self.nodes[index].suspended_instance.take().is_some() {
            self.apply_action(&Action::Trace(Operation::Kill, vec![index]));
            self.apply_action(&Action::Trace(Operation::Restart, vec![index]));
        }
    }
}
