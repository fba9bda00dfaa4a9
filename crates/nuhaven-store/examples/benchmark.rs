//! Measures appends, restart, replay and lookups on a real disk, and checks every answer.
//!
//! `cargo run --release -p nuhaven-store --example benchmark -- --help` lists the options.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::{KeyHash, MemberId, MessageRef, Now, Seq, Slot, Votes};
use nuhaven_store::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

const SENDER_COUNT: u16 = 3000;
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
    /// Messages per commit.
    #[arg(long, default_value_t = 250)]
    batch_size: usize,
    /// Messages per second. By default, as many as one thread can sign.
    #[arg(long)]
    rate: Option<f64>,
    /// Messages that are stored but not delivered at any time.
    #[arg(long, default_value_t = 1500)]
    open_count: usize,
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
            Config::new(nonce),
        )
    };
    let (writer, flusher, reader, _) = open_store(1)?;
    let references = measure_appends(&arguments, writer, flusher)?;
    println!("{:?}", reader.get_statistics());
    let period = &references[references.len().saturating_sub(OUTAGE_MESSAGE_COUNT)..];
    let requests = period.sample(&mut ChaCha8Rng::seed_from_u64(3), period.len() / 4);
    measure_time("a quarter of an outage in random order", requests.len(), || {
        requests.into_iter().try_for_each(|reference| {
            ensure!(reader.read_by_id(reference.id, true)?.is_some(), "message {} is missing", reference.id);
            Ok(())
        })
    })?;
    drop(reader);

    measure_time("restart, warm page cache", 1, || Ok(open_store(2).map(drop)?))?;
    evict_page_cache(directory.path())?;
    let (mut writer, _flusher, reader, recovered) = measure_time("restart, cold page cache", 1, || Ok(open_store(3)?))?;
    ensure!(recovered.messages.len() == arguments.open_count);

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
    measure_lookups("find_by_key, miss", &random, |writer, reference| {
        writer.find_by_key(reference.slot.sender, KeyHash(std::array::from_fn(|index| reference.id.0[index]))).is_none()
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

/// Has no effect on systems other than Linux.
fn evict_page_cache(directory: &Path) -> Result<()> {
    #[cfg(target_os = "linux")]
    for entry in std::fs::read_dir(directory)? {
        rustix::fs::fadvise(std::fs::File::open(entry?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

/// Returns the delivered messages in order.
fn measure_appends(arguments: &Arguments, mut writer: Writer, flusher: Flusher) -> Result<Vec<MessageRef>> {
    let (commit_sender, commit_receiver) = mpsc::sync_channel(16);
    let disk_thread = std::thread::spawn(move || run_disk_thread(flusher, &commit_receiver));
    let (mut messages, start) = (generate_messages(arguments), Instant::now());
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
        decided.iter().for_each(|header| writer.append(Record::Delivery(header, &DeliveryNotes::default())));
        writer.commit_batch();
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
    println!("commit latency: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
    Ok(references)
}

/// Returns the thread's CPU time and the latency of each commit.
fn run_disk_thread(mut flusher: Flusher, commits: &mpsc::Receiver<Instant>) -> Result<(Duration, Vec<Duration>)> {
    let (start, mut latencies) = (Instant::now(), Vec::new());
    while flusher.wait_for_batch(Duration::from_secs(1)) {
        let new_count = flusher.flush_batches()? as usize - latencies.len();
        latencies.extend(commits.iter().take(new_count).map(|commit_time| commit_time.elapsed()));
        flusher.run_maintenance(Now { monotonic: start.elapsed(), unix_micros: 0 })?;
    }
    Ok((get_thread_cpu_time(), latencies))
}

/// Senders are skewed, and payload sizes are uniform.
fn generate_messages(arguments: &Arguments) -> impl Iterator<Item = Result<Message>> {
    let (key, mut rng) = (NodeKey::from_seed([1; 32]), ChaCha8Rng::seed_from_u64(1));
    let mut tips: Vec<Option<MessageRef>> = vec![None; SENDER_COUNT.into()];
    (0..arguments.message_count).map(move |_| {
        let sender = MemberId((rng.random::<f64>().powi(3) * f64::from(SENDER_COUNT)) as u16);
        let prev = tips[sender.index()];
        let slot = Slot { sender, seq: prev.map_or(Seq::new(1, 1 << 30, 0), |prev| Seq(prev.slot.seq.0 + 1)) };
        let payload = vec![rng.random(); rng.random_range(0..=2 * arguments.mean_payload_size)].into();
        let content = Content { key_hash: KeyHash(rng.random()), payload, ..Content::default() };
        let message = Draft { slot, prev, content, ..Draft::default() }.sign(&key)?;
        tips[sender.index()] = Some(message.header().reference());
        Ok(message)
    })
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
