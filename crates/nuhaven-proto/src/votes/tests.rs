use std::time::Duration;

use bytes::Bytes;

use super::{Announcer, Binder, FrameResult, Subscriptions, VersionTable};
use crate::config::Limits;
use crate::durability::Durable;
use crate::message::Header;
use crate::sample::Voter;
use crate::test_support::{TestNode, create_chain, create_limits, create_slot};
use crate::types::{MemberId, MessageRef, Votes};
use crate::votes::{Announcement, Branch};
use crate::wire::{Frame, FrameRequest, MergedFrame, Packet, StreamKind, StreamPosition, TagSize};

/// Member 0 and the voters that it subscribes to, which all cast the same votes.
struct Link {
    node: TestNode,
    limits: Limits,
    subscriptions: Subscriptions,
    binder: Binder,
    voters: Vec<(Voter, Announcer)>,
    now: Duration,
}

impl Link {
    fn new(member_count: u16, voter_count: impl Fn(&TestNode) -> u16) -> Self {
        let node = TestNode::new(member_count);
        let voters = node.list_voters().into_iter().take(voter_count(&node).into());
        let voters = voters.map(|voter| (voter, Announcer::new(1))).collect();
        let mut subscriptions = Subscriptions::new([0; 32], node.broadcast.samples().tag_size());
        subscriptions.set_kind(StreamKind::Votes);
        let mut link = Self {
            node,
            limits: create_limits(member_count),
            subscriptions,
            binder: Binder::new([0x9e37_79b9_7f4a_7c15; 2]),
            voters,
            now: Duration::ZERO,
        };
        link.repair_streams();
        link
    }

    /// Returns the number of requests.
    fn repair_streams(&mut self) -> usize {
        self.now += Duration::from_secs(5);
        let mut request_count = 0;
        for (voter, announcer) in &mut self.voters {
            for (_, request) in
                self.subscriptions.poll_requests(self.now, &self.limits, &[*voter], |_| Some(Duration::ZERO), |_| false)
            {
                request_count += 1;
                for packet in announcer.handle_request(self.now, MemberId(0), &request) {
                    let Packet::MergedFrame(merged) = packet else {
                        panic!("expected a merged frame, found {packet:?}")
                    };
                    self.subscriptions.handle_merged_frame(*voter, &merged, &mut self.binder, &mut self.node.broadcast);
                }
            }
        }
        self.binder.count_table_votes(&mut self.node.broadcast);
        request_count
    }

    /// Returns the last frame.
    fn send_frames(&mut self, announcements: &[Announcement], is_lost: bool) -> Bytes {
        let mut transmits = Vec::new();
        for (voter, announcer) in &mut self.voters {
            announcer.send_frames(Duration::ZERO, Durable::assume(announcements.to_vec()), true, &mut transmits);
            if !is_lost {
                let bytes = transmits.last().unwrap().bytes.clone();
                self.subscriptions.handle_frame(self.now, *voter, bytes, &mut self.binder, &mut self.node.broadcast);
            }
        }
        self.binder.count_table_votes(&mut self.node.broadcast);
        transmits.pop().unwrap().bytes
    }

    fn apply_rules(&mut self) -> Vec<MessageRef> {
        let mut inserted = std::mem::take(&mut self.node.broadcast.changes.inserted);
        self.binder.retry_claims(&mut self.node.broadcast, &mut inserted);
        self.node.apply_rules()
    }
}

fn create_announcement(tip: &Header, ends: [u32; 4]) -> Announcement {
    Announcement {
        chain: tip.slot().chain(),
        branch: Some(Branch { tip: tip.reference(), ends }),
        ..Announcement::default()
    }
}

#[test]
fn steps_count_once_their_tip_is_bound_and_a_merged_frame_replaces_lost_ones() {
    let (mut link, chain) = (Link::new(10, |_| 7), create_chain(create_slot(1, 1, 0), None, 9, 0));
    link.send_frames(&[create_announcement(&chain[2], [3, 0, 0, 0])], false);
    let bytes = link.send_frames(&[create_announcement(&chain[5], [6, 3, 2, 0])], false);
    let frame = Frame::decode(&bytes, link.node.broadcast.samples().tag_size()).unwrap();
    assert!(frame.chains.is_empty() && frame.steps.iter().all(|steps| steps.len() == 1));
    assert_eq!(link.apply_rules(), []);
    link.node.store_headers(&chain[..3]);
    assert_eq!(link.apply_rules().len(), 2, "the oldest tip binds although the newest is unknown");

    link.node.store_headers(&chain[3..]);
    link.send_frames(&[create_announcement(&chain[7], [8, 8, 7, 0])], true);
    link.send_frames(&[create_announcement(&chain[8], [9, 9, 9, 0])], false);
    assert_eq!(link.apply_rules(), []);
    assert_eq!((link.repair_streams(), link.apply_rules().len(), link.repair_streams()), (7, 7, 0));
}

#[test]
fn tag_of_the_ready_prefix_binds_the_votes_below_an_unknown_tip() {
    let (mut link, chain) = (Link::new(10, |_| 7), create_chain(create_slot(1, 1, 0), None, 9, 0));
    link.node.store_headers(&chain[..4]);
    link.send_frames(&[create_announcement(&chain[8], [9, 2, 2, 0])], false);
    assert_eq!(link.apply_rules(), []);
    let ready_prefix = Some(Branch { tip: chain[2].reference(), ends: [3, 3, 2, 0] });
    link.send_frames(&[Announcement { ready_prefix, ..create_announcement(&chain[8], [9, 3, 2, 0]) }], false);
    assert_eq!(link.apply_rules().len(), 2);
    link.send_frames(&[Announcement { ready_prefix, ..create_announcement(&chain[8], [9, 3, 3, 0]) }], false);
    assert_eq!(link.apply_rules().len(), 1);
}

#[test]
fn one_request_permits_a_bounded_number_of_incomplete_streams() {
    let mut link = Link::new(10, |_| 1);
    let voter = link.voters[0].0;
    link.subscriptions.restart_stream(voter);
    assert_eq!(
        link.subscriptions
            .poll_requests(2 * link.now, &link.limits, &[voter], |_| Some(Duration::ZERO), |_| false)
            .len(),
        1
    );
    let results = (10..100).map(|stream| {
        let position = StreamPosition { kind: StreamKind::Votes, stream, number: 1 };
        let frame = Frame { position, ..Frame::default() }.encode_body().into();
        let merged = MergedFrame { since_number: 0, part_index: 0, part_count: 2, frame };
        link.subscriptions.handle_merged_frame(voter, &merged, &mut link.binder, &mut link.node.broadcast)
    });
    assert_eq!(results.filter(|&result| result == FrameResult::Applied).count(), 2);
}

#[test]
fn bitmap_after_a_lost_frame_selects_the_announced_sender() {
    let mut link = Link::new(10, |_| 7);
    let headers = [1, 2, 3].map(|sender| create_chain(create_slot(sender, 1, 0), None, 2, 0));
    headers.iter().for_each(|chain| link.node.store_headers(chain));
    link.send_frames(&headers.each_ref().map(|chain| create_announcement(&chain[0], [1; 4])), false);
    assert_eq!(link.apply_rules().len(), 3);
    for (chain, is_lost) in [(&headers[2], false), (&headers[0], true), (&headers[1], false)] {
        link.send_frames(&[create_announcement(&chain[1], [2, 2, 1, 1])], is_lost);
    }
    assert_eq!(link.repair_streams(), 7);
    link.send_frames(&[create_announcement(&headers[0][1], [2, 2, 2, 1])], false);
    assert_eq!(link.apply_rules(), [headers[0][1].reference()]);
}

#[test]
fn votes_for_another_version_never_count() {
    let mut link = Link::new(10, |_| 9);
    let [held, other] = [0, 1].map(|variant| create_chain(create_slot(1, 1, 0), None, 2, variant));
    link.node.store_headers(&held);
    link.send_frames(&[create_announcement(&other[0], [1, 0, 0, 0])], false);
    link.send_frames(&[create_announcement(&other[1], [2, 2, 1, 0])], false);
    link.send_frames(&[create_announcement(&other[1], [2; 4])], false);
    assert_eq!(link.apply_rules(), []);
    assert!(link.node.broadcast.changes.votes.iter().all(|&(_, votes)| votes == Votes::ECHO));
}

#[test]
fn voter_that_echoed_one_version_and_delivered_another_after_a_restart_does_not_count() {
    let mut link = Link::new(10, |_| 5);
    let [echoed, delivered] = [0, 1].map(|variant| create_chain(create_slot(1, 1, 0), None, 2, variant));
    link.node.store_headers(&echoed[..1]);
    link.send_frames(&[create_announcement(&echoed[0], [1, 0, 0, 0])], false);
    for (voter, announcer) in &mut link.voters {
        *announcer = Announcer::new(2);
        announcer.send_frames(
            Duration::ZERO,
            Durable::assume(vec![create_announcement(&delivered[1], [2, 1, 1, 1])]),
            true,
            &mut Vec::new(),
        );
        link.subscriptions.handle_position(*voter, None, true);
    }
    assert_eq!((link.repair_streams(), link.apply_rules()), (5, Vec::new()));
}

#[test]
fn short_tags_need_the_margin_and_explicit_ids_do_not() {
    let chain = create_chain(create_slot(1, 1, 0), None, 1, 0);
    for missing_count in [0, 1] {
        let mut link = Link::new(400, |node| {
            let samples = node.broadcast.samples();
            assert!(samples.tag_margin() > 1);
            samples.current().thresholds.commit_threshold + samples.tag_margin() - missing_count
        });
        link.node.store_headers(&chain);
        link.send_frames(&[create_announcement(&chain[0], [1, 0, 1, 0])], false);
        assert_eq!(link.apply_rules().len(), usize::from(1 - missing_count));
        assert_eq!(
            link.node.broadcast.list_stalls(Duration::ZERO).filter(|stall| stall.needs_all_votes).count(),
            missing_count.into()
        );
        for (voter, _) in &link.voters {
            link.binder.bind_explicit(&mut link.node.broadcast, *voter, chain[0].reference(), Votes::COMMIT);
        }
        assert_eq!(link.apply_rules().len(), missing_count.into());
    }
}

#[test]
fn merged_frame_of_several_parts_carries_every_chain() {
    let mut link = Link::new(10, |_| 7);
    let headers: Vec<_> =
        (1..5000).flat_map(|incarnation| create_chain(create_slot(1, incarnation, 0), None, 1, 0)).collect();
    link.node.store_headers(&headers);
    link.send_frames(&headers.iter().map(|header| create_announcement(header, [1; 4])).collect::<Vec<_>>(), false);
    assert_eq!((link.repair_streams(), link.apply_rules().len()), (7, headers.len()));
}

#[test]
fn steps_of_two_incarnations_in_one_pass_count_in_their_own_chains() {
    let mut link = Link::new(10, |_| 1);
    let chains = [1, 2].map(|incarnation| create_chain(create_slot(1, incarnation, 0), None, 2, 0));
    chains.iter().for_each(|chain| link.node.store_headers(chain));
    let ((voter, announcer), broadcast, mut transmits) = (&mut link.voters[0], &mut link.node.broadcast, Vec::new());
    for header in chains.iter().flatten() {
        let announcements = vec![create_announcement(header, [header.slot().end(), 0, 0, 0])];
        announcer.send_frames(Duration::ZERO, Durable::assume(announcements), true, &mut transmits);
        link.subscriptions.handle_frame(link.now, *voter, transmits.pop().unwrap().bytes, &mut link.binder, broadcast);
    }
    link.binder.count_table_votes(broadcast);
    for chain in &chains {
        let version = broadcast.locate_version(chain[1].reference()).unwrap();
        assert_eq!(broadcast.get_branch_bitmap(version)[voter.word()], voter.bit());
    }
}

#[test]
fn stream_with_tags_of_another_size_is_requested_again() {
    let (mut link, chain) = (Link::new(10, |_| 7), create_chain(create_slot(1, 1, 0), None, 1, 0));
    link.node.store_headers(&chain);
    let delayed_request = FrameRequest {
        since: StreamPosition::default(),
        tag_seed: [0; 16],
        tag_size: TagSize::Short,
        accepts_hop_delay: true,
    };
    for (_, announcer) in &mut link.voters {
        announcer.handle_request(link.now, MemberId(0), &delayed_request);
    }
    link.send_frames(&[create_announcement(&chain[0], [1, 1, 1, 0])], false);
    assert_eq!(link.apply_rules(), []);
    assert_eq!((link.repair_streams(), link.apply_rules().len(), link.repair_streams()), (7, 1, 0));
}

#[test]
fn frame_request_timeout_follows_a_falling_round_trip_time() {
    let mut link = Link::new(10, |_| 1);
    let (voter, requested_at) = (link.voters[0].0, 2 * link.now);
    link.subscriptions.restart_stream(voter);
    let request_counts = [(0, 4000), (2000, 4000), (2000, 100), (2100, 100)].map(|(elapsed_ms, round_trip_ms)| {
        let now = requested_at + Duration::from_millis(elapsed_ms);
        link.subscriptions
            .poll_requests(now, &link.limits, &[voter], |_| Some(Duration::from_millis(round_trip_ms)), |_| false)
            .len()
    });
    assert_eq!(request_counts, [1, 0, 1, 0]);
}
