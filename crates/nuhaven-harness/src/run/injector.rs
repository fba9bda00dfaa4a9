//! Applies the fault schedule to this host's processes, and keeps one subscriber on each running honest node.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::Result;
use tokio::task::JoinHandle;

use super::process::kill_processes;
use super::state::{Host, Node};
use super::subscriber::follow_deliveries;
use crate::scenario::{Fault, Operation};

pub(super) struct FaultInjector {
    host: Arc<Host>,
    subscribers: HashMap<usize, JoinHandle<()>>,
    /// Each node's side of the partition; 0 is the main side.
    sides: Vec<usize>,
}

impl FaultInjector {
    pub fn new(host: Arc<Host>) -> Self {
        let sides = vec![0; host.scenario.node_count()];
        let mut injector = Self { host: host.clone(), subscribers: HashMap::new(), sides };
        host.nodes.iter().for_each(|node| injector.start_subscriber(node));
        injector
    }

    pub async fn apply_schedule(&mut self) -> Result<()> {
        let host = self.host.clone();
        host.sleep_until(Duration::ZERO).await;
        host.nodes.iter().for_each(|node| node.process.start_cpu_limit());
        for (index, fault) in host.scenario.faults.iter().enumerate() {
            host.sleep_until(fault.at).await;
            match fault.operation {
                Operation::Partition => fault.nodes.iter().for_each(|node| self.sides[*node] = index + 1),
                Operation::Heal => self.sides.fill(0),
                _ => {
                    self.apply_to_processes(&host, fault).await?;
                    continue;
                }
            }
            self.send_partitions()?;
        }
        Ok(())
    }

    pub async fn stop_subscribers(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let subscribers: Vec<_> = nodes.into_iter().filter_map(|node| self.subscribers.remove(&node)).collect();
        subscribers.iter().for_each(JoinHandle::abort);
        for subscriber in subscribers {
            subscriber.await.ok();
        }
    }

    async fn apply_to_processes(&mut self, host: &Host, fault: &Fault) -> Result<()> {
        let nodes = || fault.nodes.iter().filter_map(|node| host.find_node(*node));
        for node in nodes() {
            match fault.operation {
                Operation::Restart => {
                    node.process.spawn_child()?;
                    node.process.start_cpu_limit();
                    self.start_subscriber(node);
                }
                Operation::Pause => node.process.pause_child()?,
                Operation::Resume => node.process.resume_child()?,
                Operation::Wipe => {
                    node.process.wipe_data()?;
                    node.observation.lock().record_wipe(fault.at);
                }
                Operation::Snapshot => {
                    node.process.save_snapshot()?;
                    node.observation.lock().record_snapshot();
                }
                Operation::Rollback => {
                    node.process.restore_snapshot()?;
                    node.observation.lock().record_rollback(fault.at);
                }
                Operation::Kill | Operation::Partition | Operation::Heal => {}
            }
            node.is_running.send_replace(matches!(fault.operation, Operation::Restart | Operation::Resume));
        }
        if fault.operation == Operation::Kill {
            super::sampler::report_exits(host);
            kill_processes(nodes().map(|node| &node.process))?;
            self.stop_subscribers(fault.nodes.iter().copied()).await;
        }
        Ok(())
    }

    fn send_partitions(&self) -> Result<()> {
        let cut_off: Vec<_> = (0..self.sides.len()).filter(|node| self.sides[*node] != 0).collect();
        for node in &self.host.nodes {
            let side = self.sides[node.index];
            let members = cut_off.iter().copied().filter(|member| side == 0 || self.sides[*member] == side);
            node.process.set_partition(members.collect())?;
        }
        Ok(())
    }

    fn start_subscriber(&mut self, node: &Node) {
        let (host, index) = (self.host.clone(), node.index);
        if node.is_honest {
            let task = async move { follow_deliveries(&host, host.find_node(index).expect("the node is local")).await };
            self.subscribers.insert(index, tokio::spawn(task));
        }
    }
}
