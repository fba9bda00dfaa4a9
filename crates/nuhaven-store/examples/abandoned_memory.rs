//! Measures the resident size of a store and an engine whose log holds abandoned ready votes (Linux only).
//!
//! The first run writes the log to `data_directory`. Each further run starts a node's engine from it.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use nuhaven_proto::engine::{Engine, Settings, Setup};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::Draft;
use nuhaven_proto::roster::{Budget, Member, Quota, RosterHistory, SignedRoster};
use nuhaven_proto::storage::{Gap, Record, Storage};
use nuhaven_proto::types::{MemberId, Now, Seq, Slot, Votes};
use nuhaven_proto::verify::BatchVerifier;
use nuhaven_store::{Config, DiskFileSystem};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    data_directory: PathBuf,
    #[arg(long, default_value_t = 600)]
    key_count: u16,
    #[arg(long, default_value_t = 5248)]
    messages_per_key: u32,
}

fn create_key(member: u16) -> NodeKey {
    NodeKey::from_seed(*blake3::hash(&member.to_le_bytes()).as_bytes())
}

/// Prints the peak resident size, and the present one without the pages that the allocator can release.
fn print_memory(phase: &str, start: Instant) -> Result<()> {
    mimalloc::collect(true);
    let status = std::fs::read_to_string("/proc/self/status")?;
    let lines = status.lines().filter(|line| line.starts_with("VmRSS") || line.starts_with("VmHWM"));
    let fields: Vec<_> = lines.flat_map(str::split_whitespace).collect();
    println!("{phase}, {:.1?}: {}", start.elapsed(), fields.join(" "));
    Ok(())
}

fn main() -> Result<()> {
    let (arguments, start) = (Arguments::parse(), Instant::now());
    let file_system = DiskFileSystem::open(&arguments.data_directory)?;
    let (mut writer, mut flusher, _, recovered) =
        nuhaven_store::open(file_system, Config { scrub_bytes_per_second: 1 << 40, ..Config::new(1) })?;
    if recovered.frontier.chains().next().is_none() {
        for sender in (1..=arguments.key_count).map(MemberId) {
            let (key, mut prev) = (create_key(sender.0), None);
            for index in 0..arguments.messages_per_key {
                let slot = Slot { sender, seq: Seq::new(1, 1, index) };
                let message = Draft { slot, prev, ..Draft::default() }.sign(&key)?;
                prev = Some(message.header().reference());
                writer.append(Record::Message(&message));
                writer.append(Record::Votes(message.header().reference(), Votes::ECHO | Votes::READY));
            }
            // Supersedes incarnation 1.
            let last = Slot { sender, seq: Seq::new(1, 2, 0) };
            writer.append(Record::Gap(Gap { first_index: 0, last, last_id: None }));
            writer.commit_batch();
            flusher.flush_batches()?;
        }
        return print_memory("log written", start);
    }

    let members = (0..=arguments.key_count).map(|index| {
        let addresses = vec![format!("member-{index}.invalid:1")];
        Member::new(format!("member-{index}"), create_key(index).public_keys(), addresses, Quota::DEFAULT)
    });
    let roster = SignedRoster::create_single_authority([0; 32], members.collect(), Budget::DEFAULT)?;
    let setup = Setup {
        settings: Settings::default(),
        key: create_key(0),
        rosters: RosterHistory::new(roster, &[])?,
        recovered,
        storage: Box::new(writer),
        verifier: Box::new(BatchVerifier::new([0; 32])),
        seed: [0; 32],
    };
    let _engine = Engine::new(Now::default(), setup)?;
    print_memory("started", start)?;
    flusher.run_maintenance(Now { monotonic: Duration::from_mins(1), unix_micros: 0 })?;
    print_memory("scrubbed", start)
}
