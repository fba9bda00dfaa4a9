use std::collections::BTreeSet;

use super::*;

fn append_records(records: &mut Vec<Bytes>, rosters: &[&SignedRoster]) {
    let mut log = RosterLog::open(records).unwrap();
    records.extend(rosters.iter().map(|roster| log.create_record(roster)));
}

#[test]
fn log_of_whole_rosters_continues_with_differences_in_any_order() {
    let chain = create_chain(62, 6);
    let mut records = vec![chain[2].encode(), chain[3].encode()];
    append_records(&mut records, &[&chain[5], &chain[4]]);
    append_records(&mut records, &[&chain[1], &chain[0]]);
    let history = RosterHistory::new(chain[2].clone(), &records).unwrap();
    assert!(history.iter().map(SignedRoster::encode).eq(chain.iter().map(SignedRoster::encode)));
    let log = RosterLog::open(&records).unwrap();
    assert!(chain.iter().all(|roster| log.contains(roster)));
}

#[test]
fn record_format_is_stable() {
    let (chain, mut records) = (create_chain(4, 2), Vec::new());
    append_records(&mut records, &[&chain[0], &chain[1]]);
    assert_eq!(records[0], chain[0].encode());
    assert_eq!(&blake3::hash(&records[1]).to_hex()[..16], "8cdab34ee70da063");
}

#[test]
fn versions_share_their_unchanged_members_on_disk_and_their_chunks_in_memory() {
    let (chain, mut records) = (create_chain(3000, 20), Vec::new());
    append_records(&mut records, &Vec::from_iter(&chain));
    println!("record sizes {} and {}", records[0].len(), records[1].len());
    assert!(records[1..].iter().all(|record| record.len() < 400));
    let history = RosterHistory::new(chain[0].clone(), &records).unwrap();
    let chunks = history.iter().flat_map(|signed| signed.roster().members.chunks());
    assert_eq!(BTreeSet::from_iter(chunks.map(|chunk| chunk.as_ptr())).len(), 3000_usize.div_ceil(64) + 19);
}

#[test]
fn truncated_altered_or_misplaced_record_is_refused() {
    let (chain, mut records) = (create_chain(2, 3), Vec::new());
    append_records(&mut records, &Vec::from_iter(&chain));
    let is_refused = |record: Bytes| RosterHistory::new(chain[0].clone(), &[records[0].clone(), record]).is_err();
    assert!(is_refused(records[2].clone()) && RosterLog::open(&records[1..]).is_err());
    for index in 0..records[1].len() {
        let mut altered = records[1].to_vec();
        altered[index] ^= 1;
        assert!(is_refused(records[1].slice(..index)) && is_refused(altered.into()), "index {index}");
    }
}
