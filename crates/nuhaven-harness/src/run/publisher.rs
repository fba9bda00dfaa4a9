//! Publishes the workload at its scheduled times, in open loop.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use nuhaven_client::Publication as Request;
use nuhaven_client::types::{MessageState, Receipt};
use nuhaven_oracle::{Exchange, Failure, NEVER, Response};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::state::{Host, Node};
use crate::checker::Promise;
use crate::history::parse_id;
use crate::scenario::format_content_type;

/// Connections that wait for a 201, per host and per node. They bound the file descriptors in use.
const MAX_WAITING_PER_HOST: f64 = 5000.0;
const MAX_WAITING_PER_NODE: usize = 2000;
const MAX_IMMEDIATE_PER_HOST: f64 = 1000.0;
/// Requests that retry after status 429 at the same time. Without a bound, retries would take an overloaded node's CPU.
const MAX_THROTTLED_PER_NODE: usize = 64;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// A request that finds no `waiting` permit asks for an immediate 202, so that slow confirmations delay no publish.
pub(super) struct ConnectionLimits {
    waiting: Semaphore,
    immediate: Semaphore,
    throttled: Semaphore,
}

impl ConnectionLimits {
    /// `share` is the node's fraction of this host's publications.
    pub fn new(share: f64) -> Self {
        Self {
            waiting: Semaphore::new(((share * MAX_WAITING_PER_HOST) as usize).clamp(1, MAX_WAITING_PER_NODE)),
            immediate: Semaphore::new((share * MAX_IMMEDIATE_PER_HOST) as usize + 1),
            throttled: Semaphore::new(MAX_THROTTLED_PER_NODE),
        }
    }
}

pub(super) async fn publish_workload(host: Arc<Host>) {
    // Dropping the set cancels the requests.
    let mut requests = tokio::task::JoinSet::new();
    for (index, publication) in (0..).zip(&host.scenario.publications) {
        let node = publication.node;
        if host.find_node(node).is_none() {
            continue;
        }
        host.sleep_until(publication.at).await;
        while requests.try_join_next().is_some() {}
        let host = host.clone();
        requests.spawn(async move {
            if let Err(error) = publish_message(&host, host.find_node(node).expect("the node is local"), index).await {
                host.add_violation(Promise::Liveness, format_args!("node {node} refused publication {index}: {error}"));
            }
        });
    }
    requests.join_all().await;
}

async fn publish_message(host: &Host, node: &Node, index: u32) -> Result<()> {
    let publication = &host.scenario.publications[index as usize];
    let mut versions = Vec::new();
    for link in &publication.links {
        versions.extend(wait_for_link(host, node, *link).await);
    }
    versions.extend(node.observation.lock().position.last_byzantine_version.filter(|_| publication.cites_byzantine));
    let mut request = Request {
        links: versions.into_iter().map(|version| host.get_id(version).to_string()).collect(),
        content_type: Some(format_content_type(index)),
        idempotency_key: Some(format_content_type(index)),
        ..Request::new(host.scenario.generate_payload(index))
    };
    // A node waits 1 s for an unknown link before it refuses the request.
    if host.scenario.arguments.retention_bytes.is_some() {
        remove_pruned_links(host, node, &mut request.links).await;
    }
    let mut throttle_permit = None;
    let count_disk_losses = || node.observation.lock().history.closed_logs.len();
    loop {
        let disk_loss_count = count_disk_losses();
        let attempt_time = jiff::Timestamp::now();
        let links = Some(request.links.iter().map(parse_id).collect::<Result<_>>()?);
        // The request stays without a response if the run ends first.
        let exchange =
            Exchange { update: index, links, start: host.get_elapsed(), end: NEVER, response: Response::Lost };
        let rank = {
            let exchanges = &mut node.observation.lock().history.exchanges;
            exchanges.push(exchange.clone());
            exchanges.len() - 1
        };
        let result = send_request(node, &request).await;
        let response = convert_response(&result)?;
        node.observation.lock().history.exchanges[rank] = Exchange { end: host.get_elapsed(), response, ..exchange };
        // Only pruning moves a node's key horizon within a run.
        if host.scenario.arguments.retention_bytes.is_some()
            && !matches!(response, Response::Refused | Response::Rejected)
        {
            request.first_attempt.get_or_insert_with(|| attempt_time.to_string());
        }
        match result {
            Ok(Receipt { state: MessageState::Saved, .. }) => return Ok(()),
            Err(_) if matches!(response, Response::Failed(_)) => return Ok(()),
            // A pending message must be delivered without another request, unless the node loses its disk.
            Ok(_) => {
                throttle_permit = None;
                host.client_counters.lock().add("publish_pending", 1);
                while count_disk_losses() == disk_loss_count {
                    if node.observation.lock().position.find_version(index).is_some() {
                        return Ok(());
                    }
                    sleep(RETRY_DELAY).await;
                }
            }
            Err(error) => {
                let is_link_unknown = error.problem().is_some_and(|problem| problem.code == "unknown_link");
                if is_link_unknown && host.scenario.arguments.retention_bytes.is_some() {
                    let link_count = request.links.len();
                    remove_pruned_links(host, node, &mut request.links).await;
                    if request.links.len() < link_count {
                        continue;
                    }
                } else if !error.is_transient() {
                    return Err(error.into());
                }
                host.count_error("publish", &error);
                if throttle_permit.is_none() && error.problem().is_some_and(|problem| problem.status == 429) {
                    throttle_permit = Some(node.limits.throttled.acquire().await?);
                    request.timeout = Duration::ZERO;
                    continue;
                }
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

fn convert_response(result: &nuhaven_client::Result<Receipt>) -> Result<Response> {
    Ok(match result {
        Ok(receipt) => match receipt.state {
            MessageState::Saved => Response::Saved(parse_id(&receipt.id)?),
            MessageState::Pending => Response::Pending(parse_id(&receipt.id)?),
            MessageState::Queued => Response::Queued(parse_id(&receipt.id)?),
            _ => Response::Failed(Failure::Retired),
        },
        Err(error) => match error.problem() {
            Some(problem) if matches!(problem.status, 429 | 503) => Response::Refused,
            Some(problem) if problem.status < 500 => Response::Rejected,
            Some(problem) if problem.code == "outcome_unknown" => Response::Failed(Failure::OutcomeUnknown),
            _ => Response::Lost,
        },
    })
}

/// Returns the catalog index of publication `link` once `node` has delivered it, or `None` if a gap contains it.
async fn wait_for_link(host: &Host, node: &Node, link: u32) -> Option<u32> {
    loop {
        let delivery = node.observation.lock().watch_publication(link);
        let gaps = node.observation.lock().history.log.gaps.clone();
        if !gaps.is_empty()
            && let Some(version) =
                host.honest_nodes().find_map(|other| other.observation.lock().position.find_version(link))
        {
            let catalog = host.records.catalog.lock();
            if gaps.iter().any(|gap| gap.contains(&catalog.messages()[version as usize])) {
                return None;
            }
        }
        if let Ok(version) = delivery.await {
            return Some(version);
        }
    }
}

/// A node accepts links only to messages that it retains. The oracle checks that it has pruned each removed one.
async fn remove_pruned_links(host: &Host, node: &Node, links: &mut Vec<String>) {
    for link in std::mem::take(links) {
        match node.client.get_payload(&link).await {
            Err(nuhaven_client::Error::Refused(problem)) if problem.status == 404 => {
                host.client_counters.lock().add("pruned_links", 1);
                let id = parse_id(&link).expect("a link is a formatted id");
                node.observation.lock().history.missing_ids.push((host.get_elapsed(), id));
            }
            _ => links.push(link),
        }
    }
}

async fn send_request(node: &Node, request: &Request) -> nuhaven_client::Result<Receipt> {
    node.is_running.subscribe().wait_for(|is_running| *is_running).await.expect("the node owns the sender");
    if let Ok(_permit) = node.limits.waiting.try_acquire() {
        return node.client.publish(request).await;
    }
    let _permit = node.limits.immediate.acquire().await;
    node.client.publish(&Request { timeout: Duration::ZERO, ..request.clone() }).await
}
