//! The check of the outbox directory of a stopped node, and its repair at the start.

use std::{io, path::Path};

use nuhaven_store::Problem;

use super::directory::{DIRECTORY_NAME, Directory};
use super::{baseline, horizon, queue, replacements};

/// Checks both copies in every file of `outbox/` in `data_directory`, without changing any.
pub fn verify_outbox(data_directory: &Path) -> io::Result<Vec<Problem>> {
    let (directory, mut problems) = (Directory::new(data_directory, None), Vec::new());
    let mut names = directory.list_names()?;
    names.sort();
    for name in names {
        let Some(consequence) = describe_loss(&name) else { continue };
        let mut add_problem = |offset, description, is_repairable| {
            problems.push(Problem { file: format!("{DIRECTORY_NAME}/{name}"), offset, description, is_repairable });
        };
        match directory.read_halves(&name) {
            Ok([(_, Ok(_)), (_, Ok(_))]) => {}
            Ok([(offset, Err(error)), (_, Ok(_))] | [(_, Ok(_)), (offset, Err(error))]) => {
                add_problem(offset, format!("one copy is damaged ({error}); the node uses the other"), true);
            }
            Ok([(_, Err(error)), (_, Err(_))]) | Err(error) => {
                add_problem(0, format!("both copies are damaged ({error}); {consequence}"), false);
            }
        }
    }
    Ok(problems)
}

/// Restores the damaged copy in each file that has an intact one. After a failure, the node still has that one.
pub(super) fn repair_files(directory: &Directory) -> io::Result<()> {
    for name in directory.list_names()?.iter().filter(|name| describe_loss(name).is_some()) {
        if let Ok([(offset, Err(_)), (intact_offset, Ok(_))] | [(intact_offset, Ok(_)), (offset, Err(_))]) =
            directory.read_halves(name)
        {
            let result = directory.copy_half(name, intact_offset, offset);
            tracing::warn!(name, ?result, "tried to rewrite a damaged copy in the outbox directory");
        }
    }
    Ok(())
}

/// Returns the consequence of losing the file `name`, or `None` if the node does not use it.
fn describe_loss(name: &str) -> Option<&'static str> {
    match name {
        baseline::FILE_NAME => Some("the queued updates fail with outcome_unknown"),
        horizon::FILE_NAME => Some("queued updates may fail with outcome_unknown"),
        replacements::FILE_NAME => Some("some earlier ids of updates are lost"),
        _ => queue::parse_file_name(name).map(|_| "the queued update is lost"),
    }
}
