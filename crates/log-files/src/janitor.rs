//! Creates, empties and deletes files, in small steps so that syncs can run in between.

use std::{
    io,
    sync::{
        Arc,
        atomic::Ordering::Relaxed,
        mpsc::{Receiver, Sender},
    },
    thread,
    time::Duration,
};

use decant_core::ids::{Index, SegmentId};

use crate::{
    Shared,
    catalog::Place,
    folder::{Buffer, FileId, LogFile, STEP_BYTES},
    reader,
    writer::Input,
};

const REST: Duration = Duration::from_millis(2);

pub(crate) enum Chore {
    /// Make a spare file of this size.
    Prepare(FileId, usize),
    /// Hand these batches to the writer.
    Rewrite(Arc<LogFile>, Vec<(SegmentId, Index, Place)>),
    Delete(FileId),
}

/// A chore that is left undone at the end is found again after the next start.
pub(crate) fn run(shared: &Shared, chores: Receiver<Chore>, writer: &Sender<Input>) {
    for chore in chores.iter().take_while(|_| !shared.closing.load(Relaxed)) {
        // The writer is gone only when the store is closing.
        let tell = |input| drop(writer.send(input));
        match chore {
            Chore::Prepare(id, bytes) => {
                let file = prepare(shared, id, bytes).inspect_err(|error| {
                    let folder = shared.folder.path().display();
                    tracing::warn!(%folder, %error, "can't make a spare file; check this disk");
                    delete(shared, id);
                });
                tell(Input::Prepared(file.ok()));
            }
            Chore::Rewrite(file, batches) => {
                rewrite(&file, batches, tell);
                drop(file);
                tell(Input::Rewritten);
            }
            Chore::Delete(id) => delete(shared, id),
        }
    }
}

/// Writes real zeros: space that is only reserved still costs each sync a change of metadata.
fn prepare(shared: &Shared, id: FileId, bytes: usize) -> io::Result<Arc<LogFile>> {
    let file = shared.folder.create(id)?;
    let mut zeros = Buffer::default();
    for offset in (0..bytes).step_by(STEP_BYTES).take_while(|_| !shared.closing.load(Relaxed)) {
        file.write(offset, zeros.blocks(STEP_BYTES.min(bytes - offset)))?;
        thread::sleep(REST);
    }
    Ok(file)
}

fn rewrite(file: &LogFile, mut batches: Vec<(SegmentId, Index, Place)>, tell: impl Fn(Input)) {
    batches.sort_unstable_by_key(|(_, _, place)| place.offset);
    let places: Vec<_> = batches.iter().map(|&(_, _, place)| place).collect();
    let contents = reader::fetch(file, &places, &mut Buffer::default());
    let mut step = Vec::new();
    let mut step_bytes = 0;
    for ((segment, index, place), batch) in batches.into_iter().zip(contents) {
        step.extend(batch.ok().map(|batch| (segment, index, batch)));
        step_bytes += place.weight();
        if step_bytes >= STEP_BYTES {
            tell(Input::Rewrite(std::mem::take(&mut step)));
            step_bytes = 0;
            thread::sleep(REST);
        }
    }
    tell(Input::Rewrite(step));
}

fn delete(shared: &Shared, id: FileId) {
    match shared.folder.delete(id) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            let folder = shared.folder.path().display();
            tracing::warn!(%folder, file = %id, %error, "can't delete a file that is not needed");
        }
        _ => thread::sleep(REST),
    }
}
