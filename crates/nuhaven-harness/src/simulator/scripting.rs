//! Lets a script direct a node's client, so that the oracle sees every request.

use nuhaven_oracle::{Response, StateAnswer, Update};
use nuhaven_proto::types::Now;

use super::Simulation;
use super::client::Client;
use crate::scenario::Publication;

impl Simulation {
    /// Makes the client of `node` publish as soon as it has the publications `links`. Returns the publication's index.
    pub fn add_publication(&mut self, node: usize, size: u32, links: Vec<u32>) -> u32 {
        let (at, index) = (self.now(), self.scenario().publications.len() as u32);
        self.environment.scenario.publications.push(Publication { at, node, size, links, cites_byzantine: false });
        self.schedule.updates.push(Update { at, sender: node, size });
        self.repeat_publication(index);
        index
    }

    /// Makes the client send the same request again, with its `first_attempt`, whatever the last response was.
    pub fn repeat_publication(&mut self, publication: u32) {
        self.get_client(publication).publisher.request_publication(publication);
        let node = self.scenario().publications[publication as usize].node;
        self.nodes[node].process.iter_mut().for_each(|process| process.state.request_iteration(self.time));
    }

    /// Makes the client stop repeating and following `publication`. That adds the response [`Response::Lost`].
    pub fn cancel_publication(&mut self, publication: u32) {
        let (at, client) = (self.now(), self.get_client(publication));
        client.publisher.cancel_publication(at, publication, &mut client.history.exchanges);
    }

    /// Returns the responses to the requests and lookups for `publication`, oldest first.
    pub fn list_responses(&self, publication: u32) -> Vec<Response> {
        let client = self.nodes[self.scenario().publications[publication as usize].node].client.iter();
        let exchanges = client.flat_map(|client| &client.history.exchanges);
        exchanges.filter(|exchange| exchange.update == publication).map(|exchange| exchange.response).collect()
    }

    /// Returns the last answer with status 200 that the client of `node` has recorded for the current state.
    pub fn get_state_answer(&self, node: usize) -> Option<&StateAnswer> {
        self.nodes[node].client.as_ref()?.history.log.state_answers.last()
    }

    /// Returns the clocks that the engine of `node` would get now. Panics if `node` has no process.
    pub fn get_node_time(&self, node: usize) -> Now {
        let node = &self.nodes[node];
        node.process.as_ref().expect("the node is running").read_clocks(self.time, node.clock_offset_micros)
    }

    fn get_client(&mut self, publication: u32) -> &mut Client {
        let node = self.scenario().publications[publication as usize].node;
        self.nodes[node].client.as_mut().expect("only honest nodes have publications")
    }
}
