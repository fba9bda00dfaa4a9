//! This node's idempotency keys, which outlive the size limit, and their horizon.

use std::time::Duration;

use nuhaven_proto::storage::{Record, SavedKey, Storage};
use nuhaven_proto::types::{KeyHash, MemberId, MessageRef, Seq, Slot};
use nuhaven_store::*;

use crate::support::*;

const MAX_BYTES: u64 = 4 << 20;

fn open_store(disk: &MemoryFileSystem, nonce: u64) -> TestStore {
    let config = Config {
        max_bytes: MAX_BYTES,
        max_age: Duration::from_hours(24),
        segment_size: 64 << 10,
        ..create_config(nonce)
    };
    TestStore::try_open(disk.clone(), config).unwrap()
}

/// Every field has its longest encoding.
fn create_key(number: u32) -> SavedKey {
    let slot = Slot { sender: MemberId(u16::MAX), seq: Seq(u64::MAX - u64::from(number)) };
    let reference = MessageRef { slot, ..MessageRef::default() };
    SavedKey {
        key_hash: create_key_hash(number.into()),
        reference,
        content_key: create_key_hash(0),
        is_from_client: true,
        timestamp_micros: Some(u64::MAX),
        request_digest: Some([u8::MAX; 16]),
    }
}

/// Delivers `MAX_BYTES` of messages of `sender`.
fn prune_earlier_entries(store: &mut TestStore, sender: u16) {
    let end_position = store.reader.get_end_cursor().position();
    store.deliver_messages(&create_chain(sender, 0..70, 65_536));
    assert!(store.reader.get_oldest_cursor().position() >= end_position.max(1));
}

fn count_key_files(disk: &MemoryFileSystem) -> usize {
    disk.list_files().unwrap().keys().filter(|file| matches!(file, FileId::Keys(..))).count()
}

#[test]
fn keys_outlive_the_size_limit_and_expire_at_the_age_limit() {
    let (disk, keys) = (MemoryFileSystem::default(), Vec::from_iter((0..4000).map(create_key)));
    let mut store = open_store(&disk, 1);
    store.commit_records(&Vec::from_iter(keys.iter().copied().map(Record::SavedKey)));
    prune_earlier_entries(&mut store, 1);
    store.advance_minutes(120).unwrap();
    assert!((1..8).contains(&count_key_files(&disk)), "key_file_count {}", count_key_files(&disk));
    assert_eq!(store.reader.get_statistics().repair_count, 0);
    assert!(store.reader.get_statistics().entry_count > 10, "the keys must not displace every delivery");

    let mut store = open_store(&disk, 2);
    assert!(keys.iter().all(|&key| store.writer.find_saved_key(key.key_hash) == Some(key)));
    assert_eq!(store.writer.find_saved_key(create_key_hash(40_000)), None);
    store.advance_minutes(23 * 60).unwrap();
    assert_eq!((store.writer.find_saved_key(keys[0].key_hash), count_key_files(&disk)), (None, 0));
}

#[test]
fn raised_age_limit_revives_no_key_that_was_used_again() {
    let (disk, first) = (MemoryFileSystem::default(), create_key(0));
    let second = SavedKey { key_hash: first.key_hash, content_key: create_key_hash(1), ..create_key(1) };
    let mut store = open_store(&disk, 1);
    store.commit_records(&[Record::SavedKey(first)]);
    // A later key keeps the file of the first from being deleted.
    store.advance_minutes(120).unwrap();
    store.commit_records(&[Record::SavedKey(create_key(2))]);
    prune_earlier_entries(&mut store, 1);
    store.advance_minutes(23 * 60).unwrap();
    assert_eq!(store.writer.find_saved_key(first.key_hash), None, "precondition: the key expires");
    store.commit_records(&[Record::SavedKey(second)]);
    let config = Config { max_bytes: MAX_BYTES, segment_size: 64 << 10, ..create_config(2) };
    let mut store = TestStore::try_open(disk.clone(), Config { max_age: Duration::from_hours(720), ..config }).unwrap();
    assert_eq!(store.writer.find_saved_key(first.key_hash), Some(second));
    prune_earlier_entries(&mut store, 2);
    store.commit_records(&[Record::SavedKey(create_key(3))]);
    prune_earlier_entries(&mut store, 3);
    store.advance_minutes(5).unwrap();
    assert_eq!(count_key_files(&disk), 2, "precondition: the files are merged");
    assert_eq!(store.writer.find_saved_key(first.key_hash), Some(second));
}

#[test]
fn power_loss_at_any_step_of_a_merge_loses_no_key() {
    let (original, keys) = (MemoryFileSystem::default(), Vec::from_iter((0..2000).map(create_key)));
    open_store(&original, 1).commit_records(&Vec::from_iter(keys.iter().copied().map(Record::SavedKey)));
    for operation_count in 0.. {
        let disk = original.take_snapshot();
        let mut store = open_store(&disk, 2);
        disk.set_operation_limit(Some(operation_count));
        let result = store.advance_minutes(5);
        disk.lose_power(operation_count);
        disk.set_operation_limit(None);
        let mut store = open_store(&disk, 3);
        assert!(keys.iter().all(|&key| store.writer.find_saved_key(key.key_hash) == Some(key)));
        if result.is_ok() {
            let (files, inputs) = (disk.list_files().unwrap(), original.list_files().unwrap());
            let is_merged = |file: &FileId| matches!(file, FileId::Keys(..)) && !files.contains_key(file);
            return assert!(inputs.keys().any(is_merged), "precondition: a merge");
        }
    }
}

#[test]
fn lost_sector_of_a_key_file_is_repaired() {
    let (disk, keys) = (MemoryFileSystem::default(), Vec::from_iter((0..100).map(create_key)));
    let mut store = open_store(&disk, 1);
    store.commit_records(&Vec::from_iter(keys.iter().copied().map(Record::SavedKey)));
    prune_earlier_entries(&mut store, 1);
    let (file, size) =
        disk.list_files().unwrap().into_iter().find(|(file, _)| matches!(file, FileId::Keys(..))).unwrap();
    for offset in (0..size).step_by(4096) {
        disk.write_chunks(file, offset, &[vec![0; 4096].into()]).unwrap();
        assert!(keys.iter().all(|&key| store.writer.find_saved_key(key.key_hash) == Some(key)));
        assert!(!verify(disk.clone()).unwrap().problems.is_empty());
        store.advance_minutes(2).unwrap();
        assert_eq!(verify(disk.clone()).unwrap().problems, []);
    }
}

#[test]
fn verify_reports_a_missing_key_file_but_no_merged_or_expired_one() {
    let (disk, keys) = (MemoryFileSystem::default(), (0..1500).map(create_key));
    let mut store = open_store(&disk, 1);
    store.commit_records(&Vec::from_iter(keys.map(Record::SavedKey)));
    let copy = disk.take_snapshot();
    let file = copy.list_files().unwrap().into_keys().find(|file| matches!(file, FileId::Keys(..))).unwrap();
    copy.remove_file(file).unwrap();
    assert_eq!(
        Vec::from_iter(verify(copy).unwrap().problems.into_iter().map(|problem| problem.file)),
        [file.to_string()]
    );
    for minutes in [5, 48 * 60] {
        store.advance_minutes(minutes).unwrap();
        assert_eq!(verify(disk.clone()).unwrap().problems, []);
    }
}

#[test]
fn key_of_a_client_takes_precedence_over_fetched_ones() {
    let mut store = open_store(&MemoryFileSystem::default(), 1);
    let keys = [(0, false), (1, false), (2, true), (3, false), (4, true)].map(|(number, is_from_client)| SavedKey {
        key_hash: create_key_hash(0),
        is_from_client,
        ..create_key(number)
    });
    for (sender, (key, expected)) in (1..).zip(keys.into_iter().zip([0, 1, 2, 2, 4].map(|index| keys[index]))) {
        store.writer.append(Record::SavedKey(key));
        assert_eq!(store.writer.find_saved_key(key.key_hash), Some(expected));
        prune_earlier_entries(&mut store, sender);
        store.advance_minutes(2).unwrap();
        assert_eq!(store.writer.find_saved_key(key.key_hash), Some(expected));
    }
}

const KEYS_PER_MINUTE: u32 = 200;

/// Saves the keys of each of `minutes`, and checks the size limit.
fn save_keys(store: &mut TestStore, disk: &MemoryFileSystem, minutes: std::ops::Range<u32>) {
    for minute in minutes {
        store.advance_minutes(1).unwrap();
        let numbers = minute * KEYS_PER_MINUTE..(minute + 1) * KEYS_PER_MINUTE;
        store.commit_records(&Vec::from_iter(numbers.map(|number| Record::SavedKey(create_key(number)))));
        assert!(disk.get_used_bytes() <= MAX_BYTES, "{:?}", disk.list_files());
    }
}

/// Asserts that `store` finds each key of [`save_keys`] since its horizon, and returns the number of those minutes.
fn count_recognized_minutes(store: &mut TestStore, end_minute: u32) -> u32 {
    let horizon_micros = store.writer.get_key_horizon_micros(0);
    let minutes = (0..end_minute).filter(|minute| u64::from(minute + 1) * 60_000_000 >= horizon_micros);
    for key in
        minutes.clone().flat_map(|minute| minute * KEYS_PER_MINUTE..(minute + 1) * KEYS_PER_MINUTE).map(create_key)
    {
        assert_eq!(store.writer.find_saved_key(key.key_hash), Some(key), "horizon_micros {horizon_micros}");
    }
    minutes.count() as u32
}

/// The share holds about 6,000 keys.
#[test]
fn oldest_keys_expire_early_once_their_share_is_full() {
    let disk = MemoryFileSystem::default();
    let mut store = open_store(&disk, 1);
    save_keys(&mut store, &disk, 0..10);
    assert_eq!(store.writer.get_key_horizon_micros(0), 0);
    save_keys(&mut store, &disk, 10..30);
    for minute in (30..300).step_by(9) {
        save_keys(&mut store, &disk, minute..minute + 9);
        assert!((18..35).contains(&count_recognized_minutes(&mut store, minute + 9)), "minute {minute}");
        assert!(count_key_files(&disk) <= 12, "{:?}", disk.list_files());
    }
    assert_eq!(store.writer.find_saved_key(create_key(0).key_hash), None);
    store.deliver_messages(&create_chain(0, 0..100, 10_000));
    assert_eq!(store.reader.get_statistics().entry_count, 100, "the keys must leave room for history");
}

#[test]
fn horizon_covers_the_keys_that_a_power_loss_a_changed_limit_or_a_deleted_file_removes() {
    let original = MemoryFileSystem::default();
    let mut store = open_store(&original, 1);
    save_keys(&mut store, &original, 0..25);
    let reopen_store = |disk: &MemoryFileSystem, config| {
        let mut reopened = TestStore::try_open(disk.clone(), config).unwrap();
        reopened.flusher.advance_clock(store.now);
        reopened
    };
    let lowered = Config { max_bytes: MAX_BYTES / 4, ..Config::new(2) };
    for operation_count in 0.. {
        let disk = original.take_snapshot();
        disk.set_operation_limit(Some(operation_count));
        let is_finished = TestStore::try_open(disk.clone(), lowered.clone()).is_ok();
        disk.lose_power(operation_count);
        disk.set_operation_limit(None);
        let minute_count = count_recognized_minutes(&mut reopen_store(&disk, Config::new(3)), 25);
        if is_finished {
            assert!((1..10).contains(&minute_count), "minute_count {minute_count}");
            break;
        }
    }

    let disk = original.take_snapshot();
    let mut aged = reopen_store(&disk, Config { max_age: Duration::from_mins(10), ..Config::new(2) });
    assert_eq!(count_recognized_minutes(&mut aged, 25), 11);
    aged.flusher.run_maintenance(store.now).unwrap();
    assert!((11..25).contains(&count_recognized_minutes(&mut reopen_store(&disk, Config::new(3)), 25)));

    let disk = original.take_snapshot();
    let file = disk.list_files().unwrap().into_keys().filter(|file| matches!(file, FileId::Keys(..))).nth(1).unwrap();
    disk.remove_file(file).unwrap();
    assert!((1..25).contains(&count_recognized_minutes(&mut reopen_store(&disk, Config::new(2)), 25)));
}

/// The older file exceeds the lowered share of about 6,000 keys, and the newer one has few.
#[test]
fn lowered_limit_keeps_the_newest_keys_whatever_the_size_of_the_old_files() {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::try_open(disk.clone(), Config { segment_size: MAX_BYTES, ..Config::new(1) }).unwrap();
    for (sender, numbers) in [(0, 0..8000), (1, 8000..8001)] {
        store.commit_records(&Vec::from_iter(numbers.map(|number| Record::SavedKey(create_key(number)))));
        store.deliver_messages(&create_chain(sender, 0..100, 60_000));
    }
    assert_eq!(count_key_files(&disk), 2);
    drop(store);
    let mut store = TestStore::try_open(disk.clone(), Config { max_bytes: MAX_BYTES, ..Config::new(2) }).unwrap();
    for key in (4000..8001).map(create_key) {
        assert_eq!(store.writer.find_saved_key(key.key_hash), Some(key));
    }
    for start in (10_000..20_000).step_by(200) {
        store.commit_records(&Vec::from_iter((start..start + 200).map(|number| Record::SavedKey(create_key(number)))));
        store.advance_minutes(1).unwrap();
    }
    assert_eq!(store.writer.find_saved_key(create_key(0).key_hash), None);
}

/// The share has room for about 6,000 keys, and the working space for 1,000.
#[test]
fn lowered_limit_keeps_the_newest_keys_of_a_file_that_exceeds_the_working_space() {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::try_open(disk.clone(), Config { segment_size: MAX_BYTES, ..Config::new(1) }).unwrap();
    for (sender, numbers) in [(0, 0..20_000), (1, 20_000..20_200)] {
        for start in numbers.step_by(200) {
            save_for_a_minute(&mut store, (start..start + 200).map(create_key));
        }
        store.deliver_messages(&create_chain(sender, 0..100, 60_000));
    }
    let is_large = |(file, &size): (&FileId, &u64)| matches!(file, FileId::Keys(..)) && size > MAX_BYTES / 2;
    assert!(disk.list_files().unwrap().iter().any(is_large), "precondition: files {:?}", disk.list_files());
    let now = store.now;
    drop(store);
    let config = Config { max_bytes: MAX_BYTES, working_bytes: 256 << 10, ..Config::new(2) };
    let mut store = TestStore::try_open(disk.clone(), config).unwrap();
    store.flusher.advance_clock(now);
    assert!(count_key_bytes(&disk) <= MAX_BYTES / 8 * 3, "files {:?}", disk.list_files());
    let kept_count = (0..20_200).rev().take_while(|&number| has_key(&mut store, create_key(number))).count() as u64;
    assert!((4400..6100).contains(&kept_count), "kept_count {kept_count}");
    let lost_micros = now.unix_micros - (kept_count / 200 + 1) * 60_000_000;
    assert!((lost_micros + 1..=lost_micros + 60_000_000).contains(&store.writer.get_key_horizon_micros(0)));
}

/// The generated keys take six times the share.
#[test]
fn generated_keys_expire_before_those_of_clients() {
    let disk = MemoryFileSystem::default();
    let mut store = open_store(&disk, 1);
    let create_generated_key = |number: u32| {
        let bytes = std::array::from_fn(|index| u128::from(number).to_le_bytes()[index]);
        SavedKey { key_hash: KeyHash::from_random_bytes(bytes), ..create_key(number) }
    };
    for minute in 0..180 {
        let generated_keys = (200 * minute..200 * (minute + 1)).map(create_generated_key);
        save_for_a_minute(&mut store, generated_keys.chain((10 * minute..10 * (minute + 1)).map(create_key)));
        assert!(count_key_bytes(&disk) <= MAX_BYTES / 2, "files {:?}", disk.list_files());
        if minute % 37 == 0 {
            store = TestStore { now: store.now, ..open_store(&disk, minute.into()) };
        }
    }
    assert!((0..1800).all(|number| has_key(&mut store, create_key(number))));
    assert!((34_500..36_000).all(|number| has_key(&mut store, create_generated_key(number))));
    assert_eq!(store.writer.get_key_horizon_micros(0), 0);
}

fn save_for_a_minute(store: &mut TestStore, keys: impl Iterator<Item = SavedKey>) {
    store.commit_records(&Vec::from_iter(keys.map(Record::SavedKey)));
    store.advance_minutes(1).unwrap();
}

fn has_key(store: &mut TestStore, key: SavedKey) -> bool {
    store.writer.find_saved_key(key.key_hash) == Some(key)
}

fn count_key_bytes(disk: &MemoryFileSystem) -> u64 {
    disk.list_files().unwrap().iter().filter(|(file, _)| matches!(file, FileId::Keys(..))).map(|(_, size)| size).sum()
}

#[test]
fn distant_reading_of_the_wall_clock_leaves_no_trace_in_the_horizon() {
    for wrong_micros in [0, 1 << 60] {
        let disk = MemoryFileSystem::default();
        let mut store = open_store(&disk, 1);
        store.now.unix_micros = wrong_micros;
        save_keys(&mut store, &disk, 0..60);
        store.now.unix_micros = 60 * 60_000_000;
        store.flusher.advance_clock(store.now);
        assert!((18..35).contains(&count_recognized_minutes(&mut store, 60)));
    }
}

const HOUR_MICROS: u64 = 3_600_000_000;

/// Opens `disk` while the wall clock reads `unix_micros`.
fn restart_store(disk: &MemoryFileSystem, unix_micros: u64) -> TestStore {
    let mut store = open_store(disk, unix_micros);
    store.now.unix_micros = unix_micros;
    store.flusher.advance_clock(store.now);
    store
}

#[test]
fn outages_within_the_age_limit_do_not_move_the_horizon() {
    let disk = MemoryFileSystem::default();
    let mut store = restart_store(&disk, 0);
    save_keys(&mut store, &disk, 0..60);
    // A start may expire another file, even without an outage.
    let expected = restart_store(&disk, HOUR_MICROS).writer.get_key_horizon_micros(0);
    assert!(expected > 0);
    for hour in [2, 5, 9] {
        store = restart_store(&disk, hour * HOUR_MICROS);
        assert_eq!(store.writer.get_key_horizon_micros(0), expected, "restart at hour {hour}");
    }
    store.now.monotonic += Duration::from_hours(1);
    store.now.unix_micros += HOUR_MICROS;
    store.flusher.advance_clock(store.now);
    assert_eq!(store.writer.get_key_horizon_micros(0), expected, "after a suspension");
    assert_eq!(restart_store(&disk.take_snapshot(), 25 * HOUR_MICROS).writer.get_key_horizon_micros(0), HOUR_MICROS);

    // The keys from before the outages expire first, and then later ones.
    for minute in 60..120 {
        save_keys(&mut store, &disk, minute..minute + 1);
        let is_expired =
            |minute: &u32| store.writer.find_saved_key(create_key_hash((minute * KEYS_PER_MINUTE).into())).is_none();
        let last_expired = u64::from((0..minute).rfind(is_expired).unwrap());
        let saved_micros = (last_expired + 1) * 60_000_000 + if last_expired < 60 { 0 } else { 9 * HOUR_MICROS };
        let horizon_micros = store.writer.get_key_horizon_micros(0);
        assert!(horizon_micros > saved_micros, "minute {minute}");
        assert!(minute >= 70 || horizon_micros < HOUR_MICROS, "minute {minute}");
    }
}

#[test]
fn wrong_clock_at_a_start_does_not_lower_the_horizon_once_it_is_corrected() {
    const START_MICROS: u64 = 1 << 50;
    for wrong_micros in [0, START_MICROS - 5 * HOUR_MICROS, START_MICROS + 9 * HOUR_MICROS, 1 << 60] {
        for is_restarted in [false, true] {
            let disk = MemoryFileSystem::default();
            let mut store = restart_store(&disk, START_MICROS);
            save_keys(&mut store, &disk, 0..60);
            let expected = store.writer.get_key_horizon_micros(START_MICROS);
            store = restart_store(&disk, wrong_micros);
            store.advance_minutes(3).unwrap();
            store.now.unix_micros = START_MICROS + 2 * HOUR_MICROS;
            if is_restarted {
                store = restart_store(&disk, store.now.unix_micros);
            }
            store.flusher.advance_clock(store.now);
            // An attempt at time 0 is too early for the reading before a step to apply.
            assert!(store.writer.get_key_horizon_micros(0) >= expected, "{wrong_micros}, {is_restarted}");
        }
    }
}

#[test]
fn new_key_reads_almost_no_file_once_maintenance_has_built_the_filters() {
    let disk = MemoryFileSystem::default().with_read_time(Duration::from_secs(1));
    let count_reads = |store: &mut TestStore| {
        let start_time = disk.read_clock();
        assert!((10_000..11_000).all(|number| store.writer.find_saved_key(create_key_hash(number)).is_none()));
        (disk.read_clock() - start_time).as_secs()
    };
    let mut store = open_store(&disk, 1);
    store.commit_records(&Vec::from_iter((0..2000).map(|number| Record::SavedKey(create_key(number + 20_000)))));
    assert!(count_key_files(&disk) == 3 && count_reads(&mut store) < 120, "a new file has its filter at once");
    disk.remove_all_files();
    save_keys(&mut open_store(&disk, 1), &disk, 0..25);
    let mut store = open_store(&disk, 2);
    let unfiltered_count = count_reads(&mut store);
    store.advance_minutes(20).unwrap();
    let read_count = count_reads(&mut store);
    assert!(unfiltered_count > 3000 && read_count < unfiltered_count / 25, "{read_count} of {unfiltered_count} reads");
    assert_eq!(count_recognized_minutes(&mut store, 25), 25);
}

#[test]
fn step_of_the_wall_clock_back_keeps_earlier_attempts_below_the_horizon() {
    const START_MICROS: u64 = 1 << 50;
    for (step_micros, is_restarted) in
        [(3_600_000_000, false), (3_600_000_000, true), (START_MICROS, false), (START_MICROS, true)]
    {
        let (disk, key) = (MemoryFileSystem::default(), create_key(0));
        let config = Config { max_age: Duration::from_mins(10), ..Config::new(1) };
        let mut store = TestStore::try_open(disk.clone(), config.clone()).unwrap();
        store.now.unix_micros = START_MICROS;
        store.flusher.advance_clock(store.now);
        store.commit_records(&[Record::SavedKey(key)]);
        store.advance_minutes(5).unwrap();
        let now = store.now;
        if is_restarted {
            store = TestStore::try_open(disk, config).unwrap();
        }
        store.now.unix_micros = now.unix_micros - step_micros;
        store.advance_minutes(15).unwrap();
        assert_eq!(store.writer.find_saved_key(key.key_hash), None, "precondition: the key expires after the step");
        assert!(store.writer.get_key_horizon_micros(START_MICROS) > START_MICROS, "step_micros {step_micros}");
    }
}

#[test]
fn series_of_wall_clock_steps_keeps_earlier_attempts_below_the_horizon() {
    const START_MICROS: u64 = 1 << 50;
    const HOUR_MINUTES: i64 = 60;
    const DAY_MINUTES: i64 = 24 * HOUR_MINUTES;
    let cases: [&[i64]; 8] = [
        &[10 * DAY_MINUTES, -18 * DAY_MINUTES],
        &[10 * DAY_MINUTES, -10 * DAY_MINUTES, -HOUR_MINUTES],
        &[10 * DAY_MINUTES, 10 * DAY_MINUTES, -20 * DAY_MINUTES - HOUR_MINUTES],
        &[-HOUR_MINUTES, 10 * DAY_MINUTES, -10 * DAY_MINUTES],
        &[-HOUR_MINUTES; 9],
        &[-10 * DAY_MINUTES, -HOUR_MINUTES, -HOUR_MINUTES, -HOUR_MINUTES, -HOUR_MINUTES, -HOUR_MINUTES],
        &[10 * DAY_MINUTES, -18 * DAY_MINUTES, -HOUR_MINUTES, -HOUR_MINUTES, -HOUR_MINUTES, -HOUR_MINUTES],
        &[-10 * DAY_MINUTES; 9],
    ];
    for (steps_minutes, is_restarted) in cases.into_iter().flat_map(|steps| [(steps, false), (steps, true)]) {
        let (disk, key) = (MemoryFileSystem::default(), create_key(0));
        let config = Config { max_age: Duration::from_mins(10), ..Config::new(1) };
        let mut store = TestStore::try_open(disk.clone(), config.clone()).unwrap();
        store.now.unix_micros = START_MICROS;
        store.flusher.advance_clock(store.now);
        store.commit_records(&[Record::SavedKey(key)]);
        for step_minutes in steps_minutes {
            let unix_micros = store.now.unix_micros.saturating_add_signed(step_minutes * 60_000_000);
            if is_restarted {
                store = TestStore::try_open(disk.clone(), config.clone()).unwrap();
            }
            store.now.unix_micros = unix_micros;
            store.flusher.advance_clock(store.now);
            store.commit_records(&[Record::SavedKey(create_key(1))]);
        }
        store.advance_minutes(15).unwrap();
        assert_eq!(store.writer.find_saved_key(key.key_hash), None, "precondition: the key expires after the steps");
        let horizon_micros = store.writer.get_key_horizon_micros(START_MICROS);
        assert!(horizon_micros > START_MICROS, "steps_minutes {steps_minutes:?}, is_restarted {is_restarted}");
    }
}

#[test]
fn distant_reading_before_many_steps_refuses_retries_until_a_day_after_its_keys_expire() {
    const START_MICROS: u64 = 1 << 50;
    let config = Config { max_age: Duration::from_mins(10), ..Config::new(1) };
    let mut store = TestStore::try_open(MemoryFileSystem::default(), config).unwrap();
    for unix_micros in [1 << 60].into_iter().chain((0..6).map(|hour| START_MICROS - hour * HOUR_MICROS)) {
        store.now.unix_micros = unix_micros;
        store.flusher.advance_clock(store.now);
    }
    for (minutes, is_refused) in [(24 * 60, true), (15, false)] {
        store.advance_minutes(minutes).unwrap();
        let attempt_micros = store.now.unix_micros;
        assert_eq!(store.writer.get_key_horizon_micros(attempt_micros) > attempt_micros, is_refused);
    }
}
