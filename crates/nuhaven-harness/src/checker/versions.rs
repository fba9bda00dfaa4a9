//! Authenticity and consistency: properties of the set of delivered messages.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use ed25519_zebra::{Signature, VerificationKeyBytes, batch};

use super::{Promise, Violations, map_publications};
use crate::history::{Catalog, History, NodeHistory, Version};
use crate::report::{DIGEST_BUCKET_COUNT, Digest};
use crate::scenario::{Scenario, create_rng};

const SIGNATURE_BATCH_SIZE: usize = 1024;

pub(super) fn check_versions(scenario: &Scenario, history: &History, violations: &mut Violations) {
    let (catalog, versions) = (&history.catalog, history.catalog.versions());
    let publications = map_publications(scenario, history);
    let nodes: HashMap<_, _> = history.nodes.iter().map(|node| (node.node, node)).collect();
    let mut ids_by_slot = HashMap::with_capacity(versions.len());
    for (index, version) in versions.iter().enumerate() {
        let Version { id, slot, .. } = version;
        if catalog.find_index(id) != Some(index as u32) {
            violations.add(Promise::Authenticity, format_args!("records of message {id} have different fields"));
        }
        let first_id = *ids_by_slot.entry(slot).or_insert(id);
        if first_id != id {
            violations.add(Promise::Consistency, format_args!("slot {slot:?} was delivered as {first_id} and as {id}"));
        }
        let sender = nodes.get(&slot.sender.index()).copied();
        if scenario.is_honest(slot.sender.index())
            && !matches_publication(scenario, catalog, &publications, index, sender)
        {
            let message = format_args!("message {id} in slot {slot:?} differs from all that its sender published");
            violations.add(Promise::Authenticity, message);
        }
    }
    for node in &history.nodes {
        for member in node.accused.iter().filter(|member| scenario.is_honest(member.index())) {
            let message = format_args!("node {} holds equivocation evidence against honest node {member}", node.node);
            violations.add(Promise::Authenticity, message);
        }
    }
    check_signatures(scenario, history, violations);
}

/// Returns order-independent digests of the delivered messages, bucketed by sender. Honest and Byzantine senders
/// have separate buckets, because only the latter may still have messages in flight at the end of a run.
pub(super) fn compute_digests(scenario: &Scenario, catalog: &Catalog, is_due: &[bool]) -> Vec<Digest> {
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    let mut digests = vec![Digest::default(); 2 * DIGEST_BUCKET_COUNT];
    for (version, is_due) in catalog.versions().iter().zip(is_due) {
        let sender = version.slot.sender.index();
        let first_bucket = if scenario.is_honest(sender) { 0 } else { DIGEST_BUCKET_COUNT };
        let digest = &mut digests[first_bucket + sender % DIGEST_BUCKET_COUNT];
        digest.due_count += u64::from(*is_due);
        digest.message_count += 1;
        digest.slots = digest.slots.wrapping_add(hasher.hash_one(version.slot));
        // Every host verifies a Byzantine sender's signatures, which may differ between hosts.
        let signature = if scenario.is_honest(version.slot.sender.index()) { version.signature } else { [0; 64] };
        digest.versions = digest.versions.wrapping_add(hasher.hash_one(Version { signature, ..version.clone() }));
    }
    digests
}

/// Whether the version at `index` has the sender, size and links of the publication that it names. `sender` is
/// `None` if another host observed it.
fn matches_publication(
    scenario: &Scenario,
    catalog: &Catalog,
    publications: &[Option<u32>],
    index: usize,
    sender: Option<&NodeHistory>,
) -> bool {
    let Some(publication) = publications[index] else { return false };
    let omitted_count = match sender {
        Some(sender) => sender.omitted_link_counts.get(&publication).copied().unwrap_or(0),
        // The sender's host checks the count, and the digests cover the links.
        None if scenario.arguments.retention_bytes.is_some() => usize::MAX,
        None => 0,
    };
    let (publication, version) = (&scenario.publications[publication as usize], &catalog.versions()[index]);
    let (mut cited, mut byzantine_count) = (Vec::new(), 0);
    // A link that is absent from the catalog is left to the causal order check.
    for link in version.links.iter().filter_map(|link| catalog.find_index(link)) {
        match publications[link as usize] {
            Some(link) if publication.links.contains(&link) && !cited.contains(&link) => cited.push(link),
            Some(_) => return false,
            None => byzantine_count += 1,
        }
    }
    let min_link_count = publication.links.len().saturating_sub(omitted_count) + byzantine_count;
    let max_link_count = publication.links.len() + usize::from(publication.cites_byzantine);
    version.size == publication.size
        && byzantine_count <= usize::from(publication.cites_byzantine)
        && (min_link_count..=max_link_count).contains(&version.links.len())
}

/// Verifies the signatures of Byzantine senders and of this host's senders. Other hosts verify their own, and the
/// digests cover signatures.
fn check_signatures(scenario: &Scenario, history: &History, violations: &mut Violations) {
    let local_nodes: HashSet<_> = history.nodes.iter().map(|node| node.node).collect();
    let mut by_sender = BTreeMap::<_, Vec<_>>::new();
    let variants = history.catalog.list_signature_variants();
    for Version { id, .. } in variants.iter().filter(|variant| scenario.is_honest(variant.slot.sender.index())) {
        violations.add(Promise::Authenticity, format_args!("message {id} of an honest sender has several signatures"));
    }
    for version in history.catalog.versions().iter().chain(&variants) {
        let sender = version.slot.sender.index();
        if sender >= scenario.node_count() {
            violations.add(Promise::Authenticity, format_args!("sender {sender} of {} is not a member", version.id));
        } else if !scenario.is_honest(sender) || local_nodes.contains(&sender) {
            by_sender.entry(sender).or_default().push(version);
        }
    }
    let mut rng = create_rng(scenario.arguments.seed, "signature batches");
    for (sender, versions) in by_sender {
        let first_keys = scenario.derive_key(sender).public_keys();
        let to_item = |version: &Version| {
            let roster = history.rosters.iter().find(|roster| roster.version == version.slot.seq.roster_version());
            let keys = roster.and_then(|roster| roster.members.get(sender)).map_or(first_keys, |member| member.keys);
            batch::Item::from((
                VerificationKeyBytes::from(keys.signing),
                Signature::from(version.signature),
                &version.id.0,
            ))
        };
        for versions in versions.chunks(SIGNATURE_BATCH_SIZE) {
            let mut verifier = batch::Verifier::new();
            versions.iter().for_each(|version| verifier.queue(to_item(version)));
            if verifier.verify(&mut rng).is_err() {
                for version in versions.iter().filter(|version| to_item(version).verify_single().is_err()) {
                    let message = format_args!("message {} has no valid signature of node {sender}", version.id);
                    violations.add(Promise::Authenticity, message);
                }
            }
        }
    }
}
