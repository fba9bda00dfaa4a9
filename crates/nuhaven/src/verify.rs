//! `nuhaven verify`.

use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::{collections::BTreeSet, fs::File};

use anyhow::{Context, Result, ensure};
use nuhaven_client::types::{Delivery, StreamLine};
use nuhaven_client::{RecordVerifier, VerifyError};
use nuhaven_proto::roster::SignedRoster;

use crate::connection::NodeArguments;
use crate::output::{escape_line, print_json, print_text};
use crate::roster::{get_archive_path, read_roster};

const BATCH_SIZE: usize = 256;

#[derive(clap::Args)]
pub struct Arguments {
    /// A message id, or a file of JSON records from `get` or `subscribe --header`. - is standard input.
    #[arg(value_name = "ID_OR_FILE", default_value = "-")]
    inputs: Vec<PathBuf>,
    /// A signed roster of any version that you trust [default: the roster_file of --config]
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
    #[command(flatten)]
    node: NodeArguments,
}

pub async fn run(arguments: Arguments, json: bool) -> Result<()> {
    let Arguments { inputs, roster, node } = arguments;
    let roster_file = match roster {
        Some(path) => path,
        None => node.load_config()?.context("no roster is selected; pass --roster FILE")?.roster_file,
    };
    let mut checker = Checker::new(&roster_file, &node)?;
    let (mut record_count, mut failure_count) = (0, 0);
    let mut check_deliveries = async |deliveries: &[Delivery]| {
        for (delivery, result) in deliveries.iter().zip(checker.verifier.verify_deliveries(deliveries)) {
            let result = match result {
                Err(VerifyError::MissingRoster(version)) => checker.load_and_verify(version, delivery).await,
                result => result.map_err(Into::into),
            };
            record_count += 1;
            failure_count += u64::from(result.is_err());
            print_result(delivery, result.err().map(|error| format!("{error:#}")), json)?;
        }
        anyhow::Ok(())
    };
    for input in &inputs {
        if let Some(id) = input.to_str().filter(|text| hex::decode_to_slice(text, &mut [0; 32]).is_ok()) {
            let delivery = node.connect()?.get_message(id).await?;
            ensure!(
                delivery.id.eq_ignore_ascii_case(id),
                "the node returned message {} for {id}; if {id} is an outbox id, verify the message id",
                delivery.id
            );
            check_deliveries(&[delivery]).await?;
            continue;
        }
        // A pipe may be a live stream, whose records must not wait for a full batch.
        let (batch_size, mut batch) = (if input.is_file() { BATCH_SIZE } else { 1 }, Vec::new());
        for line in
            read_records(input).with_context(|| format!("{input:?} is neither a message id nor a readable file"))?
        {
            if let StreamLine::Delivery(delivery) =
                line.with_context(|| format!("{input:?} holds a value that is not a JSON record"))?
            {
                batch.push(delivery);
            }
            if batch.len() == batch_size {
                check_deliveries(&std::mem::take(&mut batch)).await?;
            }
        }
        check_deliveries(&batch).await?;
    }
    ensure!(record_count > 0, "the input has no delivery record");
    ensure!(failure_count == 0, "{failure_count} of {record_count} records are not verified");
    Ok(())
}

fn read_records(path: &Path) -> io::Result<impl Iterator<Item = serde_json::Result<StreamLine>>> {
    let source: Box<dyn Read> = if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut reader = BufReader::new(encoding_rs_io::DecodeReaderBytes::new(source));
    reader.fill_buf()?;
    Ok(serde_json::Deserializer::from_reader(reader).into_iter())
}

fn print_result(delivery: &Delivery, error: Option<String>, json: bool) -> Result<()> {
    let Delivery { id, sender, payload, .. } = delivery;
    let result = if json {
        print_json(&serde_json::json!({
            "id": id,
            "sender": sender,
            "verified": error.is_none(),
            "payload_verified": error.is_none() && payload.is_some(),
            "error": error,
        }))
    } else {
        print_text(&escape_line(&match error {
            Some(error) => format!("NOT VERIFIED  {id}  {error}"),
            None if payload.is_some() => format!("verified  {id}  {sender}"),
            None => format!("verified without payload  {id}  {sender}"),
        }))
    };
    // A closed standard output must not end the command successfully before it has checked every record.
    ensure!(result.is_ok(), "cannot print the result of {id}");
    Ok(())
}

/// A verifier that loads each roster version when a record needs it.
struct Checker<'a> {
    verifier: RecordVerifier,
    roster_file: &'a Path,
    node: &'a NodeArguments,
    trusted_version: u16,
    loaded_versions: BTreeSet<u16>,
}

impl<'a> Checker<'a> {
    fn new(roster_file: &'a Path, node: &'a NodeArguments) -> Result<Self> {
        let roster = read_roster(roster_file)?;
        let trusted_version = roster.roster().version;
        let verifier = RecordVerifier::new(roster).with_context(|| format!("roster {roster_file:?} is refused"))?;
        Ok(Self { verifier, roster_file, node, trusted_version, loaded_versions: [trusted_version].into() })
    }

    /// Loads the rosters from the trusted version to the `target` version, then verifies `delivery`.
    async fn load_and_verify(&mut self, target: u16, delivery: &Delivery) -> Result<()> {
        for version in (target..self.trusted_version).rev().chain(self.trusted_version..=target) {
            if !self.loaded_versions.contains(&version) {
                let path = get_archive_path(self.roster_file, version);
                let result = self.load_roster(version, &path).await;
                result.with_context(|| format!("cannot load roster version {version} from {path:?} or from a node"))?;
            }
        }
        Ok(self.verifier.verify_delivery(delivery)?)
    }

    async fn load_roster(&mut self, version: u16, path: &Path) -> Result<()> {
        self.verifier.add_roster(if path.exists() {
            read_roster(path)?
        } else {
            SignedRoster::decode(self.node.connect()?.get_roster_file(Some(version)).await?)?
        })?;
        self.loaded_versions.insert(version);
        Ok(())
    }
}
