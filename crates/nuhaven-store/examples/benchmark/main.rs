//! Measures appends, restart, replay, lookups and searches on a real disk, and checks every answer.
//!
//! `cargo run --release -p nuhaven-store --example benchmark -- --help` lists the options.

mod current_state;
mod search;
mod workload;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use nuhaven_proto::storage::{DeliveryNotes, Found, Lookup, Record, SavedKey, Storage};
use nuhaven_proto::types::{KeyHash, MessageRef, Now, Votes};
use nuhaven_store::*;
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OUTAGE_MESSAGE_COUNT: usize = 60_000;
const LOOKUP_COUNT: usize = 20_000;

#[derive(Parser)]
struct Arguments {
    /// Parent of the temporary data directory.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// About 200,000 make a log of 1 GB at the default payload size.
    #[arg(long, default_value_t = 200_000)]
    message_count: usize,
    #[arg(long, default_value_t = 4096)]
    mean_payload_size: usize,
    /// Messages per sync.
    #[arg(long, default_value_t = 250)]
    batch_size: usize,
    /// Messages per second. By default, as many as one thread can sign.
    #[arg(long)]
    rate: Option<f64>,
    /// Messages that are stored but not delivered at any time.
    #[arg(long, default_value_t = 1500)]
    open_count: usize,
    /// Echoed messages that are never delivered. They precede the measurement.
    #[arg(long, default_value_t = 0)]
    abandoned_count: usize,
    #[arg(long, default_value_t = 0)]
    abandoned_payload_size: usize,
    /// Give every message a subject, a priority and an area, and search by them too.
    #[arg(long)]
    attributes: bool,
    /// Keep the current state up with the appends.
    #[arg(long)]
    current_state: bool,
    /// Skip the reads that follow the restarts.
    #[arg(long)]
    skip_reads: bool,
    /// Looks up and saves the idempotency key of each message, as its sender does.
    #[arg(long)]
    save_keys: bool,
    /// A limit that makes the log prune needs --skip-reads.
    #[arg(long, default_value_t = 20 << 10)]
    max_size_mib: u64,
    /// Append through the page cache.
    #[arg(long)]
    buffered_writes: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    ensure!(arguments.message_count > arguments.open_count, "message_count must exceed open_count");
    ensure!(arguments.batch_size > 0, "batch_size must be at least 1");
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let open_store = |nonce| {
        open(
            DiskFileSystem::open(directory.path())?.with_direct_writes(!arguments.buffered_writes)?,
            Config { max_bytes: arguments.max_size_mib << 20, ..Config::new(nonce) },
        )
    };
    let (mut writer, mut flusher, reader, _) = open_store(1)?;
    append_abandoned_messages(&arguments, &mut writer, &mut flusher)?;
    let (state, (stop, stop_receiver)) =
        (arguments.current_state.then(|| current_state::open_state(&reader)), mpsc::channel());
    let message_count = arguments.message_count;
    let state_thread = state
        .transpose()?
        .map(|state| std::thread::spawn(move || current_state::measure_updates(&state, &stop_receiver, message_count)));
    let references = measure_appends(&arguments, writer, flusher)?;
    drop(stop);
    state_thread.map(|thread| thread.join().expect("the state's thread panicked")).transpose()?;
    println!("{:?}", reader.get_statistics());
    let period = &references[references.len().saturating_sub(OUTAGE_MESSAGE_COUNT)..];
    let requests =
        period.sample(&mut ChaCha8Rng::seed_from_u64(3), if arguments.skip_reads { 1 } else { period.len() / 4 });
    measure_time("a quarter of an outage in random order", requests.len(), || {
        requests.into_iter().try_for_each(|reference| {
            ensure!(reader.read_by_id(reference.id, true)?.is_some(), "message {} is missing", reference.id);
            Ok(())
        })
    })?;
    drop(reader);

    measure_time("restart, warm page cache", 1, || Ok(open_store(2).map(drop)?))?;
    if !arguments.skip_reads {
        let postings_files = remove_postings(directory.path())?;
        evict_page_cache(directory.path())?;
        let (_writer, mut flusher, ..) = open_store(2)?;
        measure_time("rebuild of the search index, cold", references.len(), || {
            // The oldest segment is rebuilt last.
            while postings_files.iter().min().is_some_and(|path| !path.exists()) {
                (0..100).try_for_each(|_| flusher.run_maintenance(Now::default()))?;
            }
            Ok(())
        })?;
    }
    evict_page_cache(directory.path())?;
    let (mut writer, _flusher, reader, recovered) = measure_time("restart, cold page cache", 1, || Ok(open_store(3)?))?;
    ensure!(recovered.votes.len() == arguments.open_count + arguments.abandoned_count);
    if arguments.skip_reads {
        return Ok(());
    }
    search::measure_searches(&reader, &references, directory.path())?;
    if arguments.attributes {
        search::measure_attribute_searches(&reader, &references, directory.path())?;
    }
    evict_page_cache(directory.path())?;

    for (name, with_payload) in [("replay, cold", true), ("replay, warm", true), ("replay of headers", false)] {
        measure_time(name, references.len(), || replay_log(&reader, &references, with_payload))?;
    }
    let recent = &references[references.len().saturating_sub(LOOKUP_COUNT)..];
    let random: Vec<_> = references.sample(&mut ChaCha8Rng::seed_from_u64(2), LOOKUP_COUNT).copied().collect();
    let mut measure_lookups = |name, sample: &[MessageRef], is_correct: fn(&mut Writer, MessageRef) -> bool| {
        measure_time(name, sample.len(), || {
            ensure!(sample.iter().all(|reference| is_correct(&mut writer, *reference)), "{name} gave a wrong answer");
            Ok(())
        })
    };
    for (name, sample) in [("get_delivered_id, recent", recent), ("get_delivered_id, random", &random)] {
        measure_lookups(name, sample, |writer, reference| {
            writer.get_delivered_id(reference.slot) == Some(reference.id)
        })?;
    }
    measure_lookups("find_saved_key, miss", &random, |writer, reference| {
        writer.find_saved_key(KeyHash(std::array::from_fn(|index| reference.id.0[index]))).is_none()
    })?;
    for (name, sample) in [
        ("read_message, random, warm", &random[..]),
        ("read_message, random, cold", &random[..random.len().div_ceil(10)]),
    ] {
        measure_lookups(name, sample, |writer, reference| writer.read_message(reference).is_some())?;
        evict_page_cache(directory.path())?;
    }
    Ok(())
}

fn remove_postings(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = std::fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "postings"));
    paths.iter().try_for_each(std::fs::remove_file)?;
    Ok(paths)
}

/// Has no effect on systems other than Linux.
fn evict_page_cache(directory: &Path) -> Result<()> {
    #[cfg(target_os = "linux")]
    for entry in std::fs::read_dir(directory)? {
        rustix::fs::fadvise(std::fs::File::open(entry?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

fn append_abandoned_messages(arguments: &Arguments, writer: &mut Writer, flusher: &mut Flusher) -> Result<()> {
    let messages = workload::generate_abandoned_messages(arguments.abandoned_payload_size);
    for (remaining_count, message) in (0..arguments.abandoned_count).rev().zip(messages) {
        let message = message?;
        writer.append(Record::Message(&message));
        writer.append(Record::Votes(message.header().reference(), Votes::ECHO));
        if remaining_count % 250 == 0 {
            writer.start_sync();
            flusher.flush_batches()?;
            flusher.run_maintenance(Now::default())?;
        }
    }
    mimalloc::collect(true);
    #[cfg(target_os = "linux")]
    for line in std::fs::read_to_string("/proc/self/status")?.lines().filter(|line| line.starts_with("RssAnon")) {
        println!("memory with {} abandoned messages: {line}", arguments.abandoned_count);
    }
    Ok(())
}

/// Returns the delivered messages in order.
fn measure_appends(arguments: &Arguments, mut writer: Writer, flusher: Flusher) -> Result<Vec<MessageRef>> {
    let (commit_sender, commit_receiver) = mpsc::sync_channel(16);
    let disk_thread = std::thread::spawn(move || run_disk_thread(flusher, &commit_receiver));
    let (mut messages, start) = (
        workload::generate_messages(arguments.mean_payload_size, arguments.attributes).take(arguments.message_count),
        Instant::now(),
    );
    let (mut open_headers, mut references, mut engine_time) = (VecDeque::new(), Vec::new(), Duration::ZERO);
    for sent_count in (0..arguments.message_count).step_by(arguments.batch_size) {
        let batch = messages.by_ref().take(arguments.batch_size).collect::<Result<Vec<_>>>()?;
        open_headers.extend(batch.iter().map(|message| message.header().to_detached()));
        let due_time = Duration::from_secs_f64(arguments.rate.map_or(0.0, |rate| sent_count as f64 / rate));
        std::thread::sleep(due_time.saturating_sub(start.elapsed()));

        let start_cpu_time = get_thread_cpu_time();
        for message in batch {
            writer.append(Record::Message(&message));
            writer.append(Record::Votes(message.header().reference(), Votes::ECHO));
        }
        let decided: Vec<_> = open_headers.drain(..open_headers.len().saturating_sub(arguments.open_count)).collect();
        for votes in [Votes::READY, Votes::COMMIT] {
            decided.iter().for_each(|header| writer.append(Record::Votes(header.reference(), votes)));
        }
        for header in &decided {
            for link in header.links() {
                ensure!(writer.try_look_up(Lookup::Update(link)) != Ok(Found::Nothing), "a link was not found");
            }
            if arguments.save_keys {
                ensure!(writer.find_saved_key(header.key_hash()).is_none(), "a new key was found");
                writer.append(Record::SavedKey(SavedKey::from_reference(header.key_hash(), header.reference())));
            }
            writer.append(Record::Delivery(header, &DeliveryNotes::default()));
        }
        writer.start_sync();
        engine_time += get_thread_cpu_time() - start_cpu_time;
        commit_sender.send(Instant::now())?;
        references.extend(decided.iter().map(|header| header.reference()));
    }
    drop(writer);
    let (disk_time, mut latencies) = disk_thread.join().expect("the disk thread panicked")?;
    latencies.sort();
    let count = arguments.message_count as u32;
    let [p50, p99, max] = [50, 99, 100].map(|percentile| latencies[(latencies.len() - 1) * percentile / 100]);
    println!("append: {:.0} messages/s", f64::from(count) / start.elapsed().as_secs_f64());
    println!("CPU per message: engine thread {:.2?}, disk thread {:.2?}", engine_time / count, disk_time / count);
    println!("sync latency: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
    Ok(references)
}

/// Returns the thread's CPU time and the latency of each batch.
fn run_disk_thread(mut flusher: Flusher, commits: &mpsc::Receiver<Instant>) -> Result<(Duration, Vec<Duration>)> {
    let (start, mut latencies) = (Instant::now(), Vec::new());
    let first_batch = flusher.flush_batches()?;
    while flusher.wait_for_batch(Duration::from_secs(1)) {
        let new_count = (flusher.flush_batches()? - first_batch) as usize - latencies.len();
        latencies.extend(commits.iter().take(new_count).map(|commit_time| commit_time.elapsed()));
        flusher.run_maintenance(Now { monotonic: start.elapsed(), unix_micros: 0 })?;
    }
    Ok((get_thread_cpu_time(), latencies))
}

fn replay_log(reader: &Reader, references: &[MessageRef], with_payload: bool) -> Result<()> {
    let (mut cursor, mut expected) = (reader.get_oldest_cursor(), references.iter().copied());
    while cursor != reader.get_end_cursor() {
        for entry in reader.read_entries(cursor, ReadOptions { with_payload, ..ReadOptions::default() })? {
            ensure!(
                matches!(entry.body, EntryBody::Delivery(delivery) if Some(delivery.header.reference()) == expected.next())
            );
            cursor = entry.cursor;
        }
    }
    ensure!(expected.next().is_none());
    Ok(())
}

fn measure_time<T>(name: &str, count: usize, action: impl FnOnce() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    action().inspect(|_| println!("{name}: {count} x {:.2?}", start.elapsed() / count as u32))
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
