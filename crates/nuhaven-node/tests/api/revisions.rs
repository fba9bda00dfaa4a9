//! The cases of CAP revisions that the model lacks: the outbox, pruning, reused identifiers and older releases.

use nuhaven_client::types::{Delivery, Priority, Receipt};
use nuhaven_formats::{CAP_MEDIA_TYPE, GEOJSON_MEDIA_TYPE};
use reqwest::blocking::RequestBuilder;

use crate::current_state::{publish_update, set_minimal_age, stop_and_extend_retention, wait_until_pruned};
use crate::documents::{ALERT, create_request, create_revision, publish_alert, wait_until_indexed};
use crate::history::damage_bytes;
use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{create_delete_request, list_receipts, start_recovering_node, wait_for_outcome};

const SUBJECT: &str = "cap/ema@example.org/flood-1";

fn list_subjects(node: &Node) -> Vec<String> {
    node.wait_for_status("/v1/state", 200);
    node.get("/v1/state").read_deliveries().filter_map(|entry| entry.attributes.subject).collect()
}

fn create_keyed_request(node: &Node, alert: &str, key: &str, query: &str) -> RequestBuilder {
    create_request(node, CAP_MEDIA_TYPE, alert, query).header("idempotency-key", key)
}

/// The request has the digest and the content that release 0.9.0 derived.
fn publish_as_0_9_0(node: &Node, alert: &str, key: &str, query: &str) -> Receipt {
    let path =
        format!("/v1/messages?timeout_ms=50000&subject={SUBJECT}&priority=urgent&bbox=8.25,47.3,8.6,47.5&{query}");
    let request = node.post(&path).header("content-type", CAP_MEDIA_TYPE).header("idempotency-key", key);
    request.body(alert.to_owned()).expect_json(201)
}

#[test]
fn chain_of_release_0_9_0_is_retried_and_ended() {
    let mut network = Network::start(4, |_| {});
    let (node, expires) = (&mut network.nodes[0], "expires=2120-01-09T05:00:00Z");
    // The alert flood-1 was never published, but gave the chain its subject.
    let revisions =
        [("flood-2", "flood-1"), ("flood-3", "flood-2")].map(|(id, other)| create_revision(id, "Update", &[other]));
    let first = publish_as_0_9_0(node, &revisions[0], "a", expires);
    let second = publish_as_0_9_0(node, &revisions[1], "b", &format!("{expires}&link={}", first.id));
    node.stop();
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    let cancellation = create_revision("flood-4", "Cancel", &["flood-3"]);
    let (record, warnings) = publish_alert(node, &cancellation, "");
    assert_eq!((record.attributes.subject.as_deref(), warnings, list_subjects(node)), (Some(SUBJECT), vec![], vec![]));
    for (alert, key, receipt) in [(&revisions[0], "a", first), (&revisions[1], "b", second)] {
        assert_eq!(create_keyed_request(node, alert, key, "").expect_json::<Receipt>(201), receipt);
        create_keyed_request(node, alert, key, "priority=routine").expect_problem(422, "key_reused");
    }
    assert!(list_subjects(node).is_empty());
}

#[test]
fn retry_matches_a_document_for_which_release_0_9_0_derived_other_attributes() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    publish_alert(node, ALERT, "");
    let point = r#"{"type":"Feature","properties":{},"geometry":{"type":"Point","coordinates":[10,50]}}"#;
    let unlocated = r#"{"type":"Feature","properties":{},"geometry":null}"#;
    let collection = format!(r#"{{"type":"FeatureCollection","features":[{point},{unlocated}]}}"#);
    let polar = r#"{"type":"Polygon","coordinates":[[[0,70],[120,75],[-120,70],[0,70]]]}"#;
    for (index, (payload, content_type, derived_query)) in [
        (&*create_revision("flood-2", "Update", &["flood-1"]), "application/xml", ""),
        (point, "text/plain", ""),
        (&collection, GEOJSON_MEDIA_TYPE, "bbox=10,50,10,50"),
        (polar, GEOJSON_MEDIA_TYPE, "bbox=-180,70,180,75"),
    ]
    .into_iter()
    .enumerate()
    {
        let create_post = |query: &str| {
            let request = node.post(&format!("/v1/messages?timeout_ms=50000&{query}")).header("idempotency-key", index);
            request.header("content-type", content_type).body(payload.to_owned())
        };
        let receipt: Receipt = create_post(derived_query).expect_json(201);
        assert_eq!(create_post("derive=true").expect_json::<Receipt>(201), receipt);
        create_post("derive=true&priority=important").expect_problem(422, "key_reused");
    }
    assert_eq!(list_subjects(node), [SUBJECT]);
}

#[test]
fn retry_of_an_alert_of_release_0_9_0_is_not_refused_before_the_index_is_complete() {
    let mut network = Network::start(2, |_| {});
    // The box of the sample differs from the stated one, as that of a polar alert does between the releases.
    let alert = ALERT.replace("47.3,", "47.2,");
    let receipt = publish_as_0_9_0(&network.nodes[0], &alert, "a", "expires=2120-01-09T05:00:00Z");
    network.nodes[0].stop();
    network.nodes[0].start();
    wait_until("the answer to the retry", || {
        let query = format!("subject={SUBJECT}");
        let response = create_keyed_request(&network.nodes[0], &alert, "a", &query).send().unwrap();
        response.status() != 503 && {
            assert_eq!(response.json::<Receipt>().unwrap(), receipt);
            true
        }
    });
}

#[test]
fn merge_cancels_each_further_entry_with_its_priority_and_area() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    publish_alert(node, ALERT, "");
    let (storm, _) =
        publish_alert(node, &ALERT.replace("flood-1", "storm-1"), "subject=storm&priority=important&bbox=1,2,3,4");
    publish_alert(node, &ALERT.replace("flood-1", "road-1"), "subject=road");
    publish_update(node, "subject=road");
    let (merge, warnings) =
        publish_alert(node, &create_revision("flood-2", "Update", &["flood-1", "storm-1", "road-1"]), "");
    assert_eq!((merge.attributes.bbox, warnings), ("1,2,8.6,47.5".parse().ok(), vec![]));
    assert_eq!(list_subjects(node), ["road", SUBJECT]);
    let Delivery { attributes, links, .. } = node.get("/v1/deliveries").read_deliveries().last().unwrap();
    assert_eq!(
        (attributes.subject.as_deref(), attributes.cancel, links),
        (Some("storm"), true, vec![merge.id, storm.id])
    );
    assert_eq!((attributes.priority, attributes.bbox), (Priority::Important, storm.attributes.bbox));
}

#[test]
fn recovering_node_refuses_a_revision_and_queues_a_new_alert() {
    let mut network = start_recovering_node();
    let node = &network.nodes[0];
    for (alert, query) in [(&*create_revision("flood-2", "Cancel", &["flood-1"]), "queue=true"), (ALERT, "")] {
        create_request(node, CAP_MEDIA_TYPE, alert, query).expect_problem(503, "recovering");
    }
    let new_alert = ALERT.replace("2020-01-08T06:00:00+01:00", &jiff::Timestamp::now().to_string());
    let submit_alert =
        |alert, key, query| create_keyed_request(node, alert, key, query).expect_json::<Receipt>(202).outbox_id;
    let deleted_id = submit_alert(ALERT, "a", "queue=true&subject=river/3");
    let id = submit_alert(&new_alert, "b", "queue=true");
    create_delete_request(node, &deleted_id).expect_status(202);
    network.nodes[0].stop();
    network.nodes[0].start();
    assert_eq!(
        create_keyed_request(&network.nodes[0], &new_alert, "b", "queue=true").expect_json::<Receipt>(202).outbox_id,
        id
    );
    network.start_stopped_nodes();
    assert_eq!(
        (wait_for_outcome(&network.nodes[0], &id), list_subjects(&network.nodes[0])),
        (None, vec![SUBJECT.to_owned()])
    );
}

#[test]
fn alert_that_is_queued_offline_gets_its_subject_from_the_complete_history() {
    for (loses_disk, restarts_again) in [(false, false), (true, false), (true, true)] {
        let mut network = Network::start(4, |_| {});
        let (node, road) = (&network.nodes[0], ALERT.replace("flood-1", "road-1"));
        publish_alert(node, ALERT, "");
        publish_alert(node, &road, "subject=road");
        let (update, _) = publish_alert(node, &create_revision("flood-2", "Update", &["flood-1"]), "");
        network.nodes.iter().for_each(|node| node.wait_for_delivery(&update.id));
        network.nodes.iter_mut().for_each(Node::stop);
        if loses_disk {
            network.nodes[0].file_system.remove_all_files();
        }
        network.nodes[0].start();
        let alerts = [(ALERT, "superseded"), (&road, "current"), (&ALERT.replace("flood-1", "storm-1"), "new")];
        let submit_alerts = |node: &Node, status| {
            alerts
                .map(|(alert, key)| create_keyed_request(node, alert, key, "queue=true").expect_json::<Receipt>(status))
        };
        let ids = submit_alerts(&network.nodes[0], 202).map(|receipt| receipt.outbox_id);
        if restarts_again {
            network.nodes[0].stop();
            network.nodes[0].start();
        }
        network.start_stopped_nodes();
        let node = &network.nodes[0];
        ids.iter().for_each(|id| assert_eq!(wait_for_outcome(node, id), None));
        assert_eq!(list_subjects(node), [SUBJECT, "road", "cap/ema@example.org/storm-1"]);
        assert_eq!(node.get("/v1/state").read_deliveries().next().unwrap().id, update.id);
        let receipts = submit_alerts(node, 201);
        assert!(receipts[0].warnings.concat().contains("supersedes"), "{receipts:?}");
        assert_eq!(receipts.map(|receipt| receipt.outbox_id), ids);
    }
}

/// Returns a message of an earlier roster version. An update that cites it stays queued until the second node returns.
fn stop_voter_and_get_unstable_link(network: &mut Network) -> String {
    let cited_id = network.nodes[1].publish("cited");
    network.nodes[0].wait_for_delivery(&cited_id);
    network.nodes[1].stop();
    let (node, roster) = (&network.nodes[0], network.create_second_roster(|_| {}));
    node.request(reqwest::Method::PUT, "/v1/roster").body(roster).expect_status(200);
    node.wait_for_status("/readyz", 503);
    cited_id
}

#[test]
fn retry_adds_the_cancellation_that_is_missing() {
    let mut network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    publish_alert(node, ALERT, "");
    publish_alert(node, &ALERT.replace("flood-1", "storm-1"), "subject=storm");
    let cited_id = stop_voter_and_get_unstable_link(&mut network);
    let node = &network.nodes[0];
    let merge = create_revision("flood-2", "Update", &["flood-1", "storm-1"]);
    let submit_merge = || {
        create_keyed_request(node, &merge, "a", &format!("timeout_ms=0&link={cited_id}")).expect_json::<Receipt>(202)
    };
    let merge_id = submit_merge().outbox_id;
    submit_merge();
    let [_, cancellation] = &list_receipts(node)[..] else { panic!("{:?}", list_receipts(node)) };
    create_delete_request(node, &cancellation.outbox_id).expect_status(204);
    assert_eq!(submit_merge().outbox_id, merge_id);
    network.start_stopped_nodes();
    wait_until("the cancellation", || list_subjects(&network.nodes[0]) == [SUBJECT]);
}

#[test]
fn deleted_cancellation_is_not_added_again_without_a_retry() {
    for (restarts, repeats_request, has_unsaved_end) in
        [(true, false, false), (true, true, false), (false, false, true)]
    {
        let mut network = Network::start(2, |_| {});
        for name in ["flood", "storm", "road", "fire"] {
            publish_alert(&network.nodes[0], &ALERT.replace("flood", name), &format!("subject={name}"));
        }
        let query = format!("timeout_ms=0&link={}", stop_voter_and_get_unstable_link(&mut network));
        let node = &mut network.nodes[0];
        let cancel_subject = |subject| node.post(&format!("/v1/messages?{query}&subject={subject}&cancel=true"));
        let mut deleted_ids =
            Vec::from_iter(has_unsaved_end.then(|| cancel_subject("road").expect_json::<Receipt>(202).outbox_id));
        let merge = create_revision("flood-2", "Update", &["flood-1", "road-1", "storm-1"]);
        for _ in 0..=usize::from(repeats_request) {
            create_keyed_request(node, &merge, "a", &query).expect_status(202);
        }
        deleted_ids.push(list_receipts(node).pop().unwrap().outbox_id);
        deleted_ids.iter().for_each(|id| _ = create_delete_request(node, id).expect_status(204));
        if restarts {
            node.stop();
        }
        network.start_stopped_nodes();
        let node = &network.nodes[0];
        wait_until("the cancellation", || !list_subjects(node).contains(&"road".to_owned()));
        // After a start, a revision waits for the index, and the first check of the earlier revisions follows that.
        publish_alert(node, &create_revision("fire-2", "Cancel", &["fire-1"]), "");
        publish_update(node, "");
        assert_eq!(list_subjects(node), ["storm", "flood"], "{:?}", (restarts, repeats_request, has_unsaved_end));
    }
}

#[test]
fn revision_ends_its_alert_although_an_earlier_sibling_is_deleted() {
    for (message_type, restarts, expected) in [
        ("Update", false, &["cap/ema@example.org/flood-3"][..]),
        ("Cancel", false, &[]),
        ("Update", true, &["cap/ema@example.org/flood-3"]),
    ] {
        let mut network = Network::start(2, |_| {});
        publish_alert(&network.nodes[0], ALERT, "");
        let cited_id = stop_voter_and_get_unstable_link(&mut network);
        let [deleted_id, sibling_id] = [("flood-2", "Update"), ("flood-3", message_type)].map(|(id, message_type)| {
            let (revision, query) =
                (create_revision(id, message_type, &["flood-1"]), format!("timeout_ms=0&link={cited_id}"));
            create_keyed_request(&network.nodes[0], &revision, id, &query).expect_json::<Receipt>(202).outbox_id
        });
        create_delete_request(&network.nodes[0], &deleted_id).expect_status(204);
        if restarts {
            network.nodes[0].stop();
        }
        network.start_stopped_nodes();
        assert_eq!(wait_for_outcome(&network.nodes[0], &sibling_id), None);
        wait_until("the cancellation", || list_subjects(&network.nodes[0]) == expected);
    }
}

#[test]
fn revision_with_a_stated_subject_ends_its_alert_after_a_deleted_cancellation_and_a_restart() {
    let mut network = Network::start(2, |_| {});
    publish_alert(&network.nodes[0], ALERT, "");
    let query = format!("timeout_ms=0&link={}", stop_voter_and_get_unstable_link(&mut network));
    let (node, revision) = (&mut network.nodes[0], create_revision("flood-2", "Update", &["flood-1"]));
    let cancellation = node.post(&format!("/v1/messages?{query}&subject={SUBJECT}&cancel=true"));
    let deleted_id = cancellation.expect_json::<Receipt>(202).outbox_id;
    let request = create_keyed_request(node, &revision, "flood-2", &format!("{query}&subject=north"));
    let revision_id = request.expect_json::<Receipt>(202).outbox_id;
    create_delete_request(node, &deleted_id).expect_status(204);
    node.stop();
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &revision_id), None);
    wait_until("the cancellation", || list_subjects(&network.nodes[0]) == ["north"]);
}

#[test]
fn damaged_revision_that_waits_for_its_repair_blocks_no_new_alert() {
    let mut network = Network::start(5, |_| {});
    publish_alert(&network.nodes[0], ALERT, "");
    publish_alert(&network.nodes[0], &create_revision("damaged-2", "Cancel", &["flood-1"]), "");
    // An alert after a restart waits for the index, which stores the revision.
    network.nodes[0].stop();
    network.start_stopped_nodes();
    publish_alert(&network.nodes[0], &ALERT.replace("flood-1", "fire-1"), "");
    // The log treats damage in its last write as a torn tail.
    let last_id = publish_update(&network.nodes[0], "");
    network.nodes.iter().for_each(|node| node.wait_for_delivery(&last_id));
    network.nodes.iter_mut().for_each(Node::stop);
    for node in &mut network.nodes[..4] {
        damage_bytes(node, b"damaged-2</identifier>");
        node.start();
    }
    let node = &network.nodes[0];
    node.wait_for_status("/readyz", 200);
    let (alert, _) = publish_alert(node, &ALERT.replace("flood-1", "storm-1"), "");
    assert_eq!(alert.attributes.subject.as_deref(), Some("cap/ema@example.org/storm-1"));
    let (replay, warnings) = publish_alert(node, ALERT, "");
    assert!(replay.attributes.subject.is_none() && warnings.concat().contains("supersedes"), "{warnings:?}");
    wait_until("the problem", || node.find_problem("damaged_messages").is_some());
    network.start_stopped_nodes();
    wait_until("the repair", || network.nodes[0].find_problem("damaged_messages").is_none());
}

#[test]
fn second_part_of_a_split_inherits_the_filters_of_a_pruned_alert_after_a_restart() {
    let mut network = Network::start(1, set_minimal_age);
    let (alert, _) = publish_alert(&network.nodes[0], ALERT, "priority=urgent&bbox=100,10,101,11");
    let [west, east] = ["west", "east"].map(|identifier| create_revision(identifier, "Update", &["flood-1"]));
    let (west, _) = publish_alert(&network.nodes[0], &west, "");
    wait_until_pruned(&network.nodes[0]);
    stop_and_extend_retention(&mut network.nodes[0]);
    network.start_stopped_nodes();
    let (east, _) = publish_alert(&network.nodes[0], &east, "");
    assert_eq!((east.attributes.priority, east.attributes.bbox), (alert.attributes.priority, west.attributes.bbox));
}

/// Restarts right after `successor` is saved, which follows the pruning of the urgent `ALERT`.
fn restart_after_successor_of_pruned_alert(successor: &str) -> Network {
    let mut network = Network::start(1, set_minimal_age);
    publish_alert(&network.nodes[0], ALERT, "priority=urgent");
    wait_until_pruned(&network.nodes[0]);
    create_request(&network.nodes[0], CAP_MEDIA_TYPE, successor, "timeout_ms=50000").expect_status(201);
    stop_and_extend_retention(&mut network.nodes[0]);
    network.start_stopped_nodes();
    network
}

#[test]
fn restart_right_after_a_revision_keeps_the_priority_of_its_pruned_alert() {
    let network = restart_after_successor_of_pruned_alert(&create_revision("west", "Update", &["flood-1"]));
    let east = create_revision("east", "Update", &["flood-1"]);
    // Without an `<info>`, its own priority is routine.
    let east = east.split("<info>").next().unwrap().to_owned() + "</alert>";
    assert_eq!(publish_alert(&network.nodes[0], &east, "").0.attributes.priority, Priority::Urgent);
}

#[test]
fn restart_right_after_a_reused_identifier_keeps_its_pruned_first_use() {
    let network = restart_after_successor_of_pruned_alert(&set_sent_year(ALERT, 2021));
    publish_alert(&network.nodes[0], &set_sent_year(&create_revision("flood-2", "Cancel", &["flood-1"]), 2022), "");
    assert_eq!(list_subjects(&network.nodes[0]), [SUBJECT]);
}

#[test]
fn pruning_changes_neither_a_subject_nor_a_retry() {
    let mut network = Network::start(4, set_minimal_age);
    let node = &network.nodes[0];
    publish_alert(node, ALERT, "");
    publish_alert(node, &create_revision("flood-2", "Update", &["flood-1"]), "");
    let (latest, _) = publish_alert(node, &create_revision("flood-3", "Update", &["flood-2"]), "");
    let (other, _) = publish_alert(&network.nodes[1], &ALERT.replace("flood-1", "storm-1"), "");
    node.wait_for_delivery(&other.id);
    network.nodes.iter().for_each(wait_until_pruned);
    network.nodes.iter_mut().for_each(stop_and_extend_retention);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    wait_until_indexed(node, "storm-1");
    let (replay, warnings) = publish_alert(node, ALERT, "");
    assert!(replay.attributes.subject.is_none() && warnings.concat().contains("supersedes"), "{warnings:?}");
    let (cancellation, _) = publish_alert(node, &create_revision("flood-4", "Cancel", &["storm-1", "flood-3"]), "");
    assert_eq!(cancellation.attributes.subject.as_deref(), Some(SUBJECT));
    assert_eq!([cancellation.links, cancellation.unverified_links].concat(), [latest.id, other.id]);
}

#[test]
fn reused_identifier_with_a_later_time_is_a_new_alert() {
    let network = Network::start(2, |_| {});
    let (node, reused) = (&network.nodes[0], ALERT.replace("2020", "2021"));
    let update = create_revision("flood-2", "Update", &["flood-1"]);
    for alert in [ALERT, &update, &reused, &update, &reused] {
        assert_eq!(publish_alert(node, alert, "").1, [""; 0]);
    }
    assert_eq!(list_subjects(node), [SUBJECT.to_owned(), format!("{SUBJECT},2021-01-08T05:00:00Z")]);
    publish_alert(node, &create_revision("flood-3", "Cancel", &["flood-1"]).replace("2020", "2021"), "");
    assert_eq!(list_subjects(node), [SUBJECT]);
}

/// The references keep their time.
fn set_sent_year(alert: &str, year: u16) -> String {
    alert.replace("<sent>2020", &format!("<sent>{year}"))
}

#[test]
fn new_alert_with_a_reused_identifier_replaces_no_revision_after_a_disk_loss() {
    let mut network = Network::start(4, |_| {});
    publish_alert(&network.nodes[0], ALERT, "");
    let (update, _) = publish_alert(&network.nodes[0], &create_revision("flood-2", "Update", &["flood-1"]), "");
    network.nodes.iter().for_each(|node| node.wait_for_delivery(&update.id));
    network.nodes.iter_mut().for_each(Node::stop);
    network.nodes[0].file_system.remove_all_files();
    network.nodes[0].start();
    network.nodes[0].wait_for_status("/readyz", 503);
    let sent = jiff::Timestamp::now();
    let reused = ALERT.replace("2020-01-08T06:00:00+01:00", &sent.to_string());
    let receipt: Receipt = create_keyed_request(&network.nodes[0], &reused, "a", "queue=true").expect_json(202);
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &receipt.outbox_id), None);
    assert_eq!(list_subjects(&network.nodes[0]), [SUBJECT.to_owned(), format!("{SUBJECT},{sent}")]);
}

#[test]
fn revision_ends_no_later_alert_that_has_reused_the_identifier() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let (first, _) = publish_alert(node, ALERT, "");
    let (update, _) = publish_alert(node, &create_revision("flood-2", "Update", &["flood-1"]), "");
    publish_alert(node, &set_sent_year(ALERT, 2021), "");
    let cancellation = set_sent_year(&create_revision("flood-3", "Cancel", &["flood-1", "flood-2"]), 2023);
    let (record, warnings) = publish_alert(node, &cancellation, "");
    assert_eq!((record.links, warnings), (vec![update.id, first.id], vec![]));
    assert_eq!(list_subjects(node), [format!("{SUBJECT},2021-01-08T05:00:00Z")]);
    let (delayed, warnings) = publish_alert(node, &set_sent_year(ALERT, 2022), "");
    assert_eq!((delayed.attributes.subject.as_deref(), warnings), (Some(SUBJECT), vec![]));
}

#[test]
fn reference_to_a_pruned_alert_ends_no_later_one_that_has_reused_the_identifier() {
    let mut network = Network::start(2, set_minimal_age);
    publish_alert(&network.nodes[0], ALERT, "");
    publish_alert(&network.nodes[0], &set_sent_year(ALERT, 2021), "");
    wait_until_pruned(&network.nodes[0]);
    stop_and_extend_retention(&mut network.nodes[0]);
    network.start_stopped_nodes();
    let cancellation = set_sent_year(&create_revision("flood-2", "Cancel", &["flood-1"]), 2022);
    let (_, warnings) = publish_alert(&network.nodes[0], &cancellation, "");
    assert_eq!(list_subjects(&network.nodes[0]), [SUBJECT]);
    assert!(warnings.concat().contains("ends nothing"), "{warnings:?}");
}

#[test]
fn reference_with_an_earlier_time_ends_an_alert_whose_identifier_is_unique_or_its_own() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    publish_alert(node, &set_sent_year(ALERT, 2021), "subject=river");
    for (identifier, message_type, year, expected) in [("flood-1", "Update", 2022, 1), ("flood-1", "Cancel", 2023, 0)] {
        let revision = set_sent_year(&create_revision(identifier, message_type, &["flood-1"]), year);
        assert_eq!((publish_alert(node, &revision, "").1, list_subjects(node).len()), (vec![], expected));
    }
    publish_alert(node, &set_sent_year(&ALERT.replace("flood-1", "storm-1"), 2021), "");
    publish_alert(node, &set_sent_year(&create_revision("storm-2", "Cancel", &["storm-1"]), 2022), "");
    assert!(list_subjects(node).is_empty());
}

#[test]
fn concurrent_siblings_are_all_current() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    publish_alert(node, ALERT, "");
    std::thread::scope(|scope| {
        for index in 0..16 {
            scope.spawn(move || {
                publish_alert(node, &create_revision(&format!("part-{index}"), "Update", &["flood-1"]), "")
            });
        }
    });
    assert_eq!(list_subjects(node).len(), 16);
}

/// The current state keeps no cancellations.
#[test]
fn alert_that_is_replayed_after_its_cancellation_is_pruned_stays_ended() {
    let mut network = Network::start(2, set_minimal_age);
    publish_alert(&network.nodes[0], ALERT, "");
    publish_alert(&network.nodes[0], &create_revision("flood-2", "Cancel", &["flood-1"]), "");
    wait_until_pruned(&network.nodes[0]);
    stop_and_extend_retention(&mut network.nodes[0]);
    network.start_stopped_nodes();
    publish_alert(&network.nodes[0], ALERT, "");
    assert!(list_subjects(&network.nodes[0]).is_empty(), "the cancelled alert is current again");
}

#[test]
#[should_panic(expected = "the cancelled alert is current again")]
fn known_issue_a11_alert_that_is_replayed_after_pruning_and_a_disk_loss_stays_ended() {
    let mut network = Network::start(4, set_minimal_age);
    publish_alert(&network.nodes[0], ALERT, "");
    publish_alert(&network.nodes[0], &create_revision("flood-2", "Cancel", &["flood-1"]), "");
    network.nodes.iter().for_each(wait_until_pruned);
    network.nodes.iter_mut().for_each(stop_and_extend_retention);
    network.nodes[0].file_system.remove_all_files();
    network.start_stopped_nodes();
    publish_alert(&network.nodes[0], ALERT, "");
    assert!(list_subjects(&network.nodes[0]).is_empty(), "the cancelled alert is current again");
}

/// After a rollback, the retry of a revision of an unknown alert has that alert's subject.
#[test]
#[should_panic(expected = "key_reused")]
fn known_issue_release_0_9_0_recognizes_the_retry_of_a_revision() {
    let network = Network::start(2, |_| {});
    let (node, update) = (&network.nodes[0], create_revision("flood-2", "Update", &["flood-1"]));
    let receipt: Receipt = create_keyed_request(node, &update, "a", "timeout_ms=50000").expect_json(201);
    assert_eq!(publish_as_0_9_0(node, &update, "a", "expires=2120-01-09T05:00:00Z").id, receipt.id);
}

/// The request waits for an index that each start builds from all of the member's alerts.
#[test]
#[should_panic(expected = "recovering")]
fn known_issue_a2_first_revision_after_a_start_waits_for_no_read_of_the_alerts() {
    let mut network = Network::start(1, |_| {});
    let node = &mut network.nodes[0];
    publish_alert(node, ALERT, "");
    node.stop();
    let file_system = node.file_system.clone();
    let _read_guard = file_system.block_reads(Some("replay"));
    node.start();
    node.wait_for_status("/readyz", 200);
    create_request(node, CAP_MEDIA_TYPE, create_revision("flood-2", "Cancel", &["flood-1"]), "").expect_status(201);
}

/// A member without alerts indexes those of the others only for its first reference, which waits for at most 1 s.
#[test]
#[should_panic(expected = "have no link")]
fn known_issue_a2_first_reference_to_another_member_gets_its_link_on_a_slow_disk() {
    let mut network = Network::start(2, |_| {});
    let (alert, _) = publish_alert(&network.nodes[1], ALERT, "");
    network.nodes[0].wait_for_delivery(&alert.id);
    network.nodes[0].stop();
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    let _read_guard = node.file_system.block_reads(Some("replay"));
    let request = create_request(node, CAP_MEDIA_TYPE, create_revision("ack", "Ack", &["flood-1"]), "timeout_ms=50000");
    assert_eq!(request.expect_json::<Receipt>(201).warnings, [""; 0]);
}
