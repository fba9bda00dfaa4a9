//! Roster files, log records, packets, fork notices and key text: raw bytes, and a valid file with edits.
#![no_main]

use bytes::Bytes;
use nuhaven_fuzz::ROSTERS;
use nuhaven_proto::keys::{NodeKey, PublicKeys};
use nuhaven_proto::roster::{RosterHistory, RosterSync, SignedRoster};
use nuhaven_proto::types::MemberId;
use nuhaven_proto::wire::Packet;

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, &[u8])| {
    let (edits, data) = input;
    let mut edited = ROSTERS.current().encode().to_vec();
    let size = edited.len();
    edits.into_iter().for_each(|(offset, byte)| edited[usize::from(offset) % size] = byte);
    for bytes in [Bytes::copy_from_slice(data), edited.into()] {
        if let Ok(roster) = SignedRoster::decode(bytes) {
            let _ = roster.roster().validate();
            assert_ne!(ROSTERS.clone().insert(roster), Ok(true), "a roster without a valid signature was accepted");
        }
    }
    let records = [ROSTERS.current().encode(), [b"NHDELTA1", &ROSTERS.current().hash()[..], data].concat().into()];
    if let Ok(history) = RosterHistory::new(ROSTERS.current().clone(), &records) {
        assert_eq!(
            history.current().hash(),
            ROSTERS.current().hash(),
            "a record without a valid signature was accepted"
        );
    }
    assert_eq!(RosterSync::default().handle_fork_notice(Default::default(), data, &mut ROSTERS.clone()), None);
    if let Some(Packet::Roster(packet)) = Packet::decode(data) {
        let (mut sync, mut history, now) = (RosterSync::default(), ROSTERS.clone(), Default::default());
        sync.handle_advertisement(now, MemberId(1), u16::MAX, &history);
        sync.handle_packet(now, MemberId(1), packet, &mut history, &Default::default());
        assert_eq!(
            sync.get_required_upgrade(&history),
            None,
            "a manifest without a valid signature required an upgrade"
        );
    }
    let text = String::from_utf8_lossy(data);
    let _ = (text.parse::<PublicKeys>(), NodeKey::from_file_text(&text));
});
