//! Lists a folder by its names, so that a file whose `stat` fails is neither left out nor hides the others.

use std::{
    fs::{self, DirEntry, ReadDir},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use super::Entry;
use crate::{
    Error,
    folder::{blocking, is_draft},
    patience::Patience,
};

/// So many names share a deadline, so that a slow folder can be told from one that hangs.
const NAMES_IN_A_STEP: usize = 32;

/// The files under `root` whose keys start with `prefix`. A size that can't be read is given as 0.
pub(crate) async fn list(
    root: &Path,
    patience: &Patience,
    prefix: &str,
) -> Result<Vec<Entry>, Error> {
    let top = &prefix[..prefix.rfind('/').map_or(0, |slash| slash + 1)];
    let (root, prefix) = (root.into(), prefix.into());
    in_steps(patience, Walk { root, prefix, unopened: vec![top.into()], open: None }).await
}

async fn in_steps(
    patience: &Patience,
    mut names: impl Iterator<Item = io::Result<Option<Entry>>> + Send + 'static,
) -> Result<Vec<Entry>, Error> {
    let mut found = Vec::new();
    loop {
        let step: Vec<_>;
        (step, names) = patience
            .limit(blocking(move || {
                let step = names.by_ref().take(NAMES_IN_A_STEP).collect::<io::Result<_>>()?;
                Ok((step, names))
            }))
            .await?;
        if step.is_empty() {
            return Ok(found);
        }
        found.extend(step.into_iter().flatten());
    }
}

/// Yields an item for each name, which is `None` unless that is a wanted file.
struct Walk {
    root: PathBuf,
    prefix: String,
    /// Folders, by what the keys in them start with.
    unopened: Vec<String>,
    open: Option<(String, ReadDir)>,
}

impl Iterator for Walk {
    type Item = io::Result<Option<Entry>>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Some((folder, names)) = &mut self.open
            && let Some(name) = names.next()
        {
            let folder = folder.clone();
            return Some(name.map(|name| self.visit(&folder, &name)));
        }
        let folder = self.unopened.pop()?;
        self.open = match fs::read_dir(self.root.join(&folder)) {
            Ok(names) => Some((folder, names)),
            Err(why) if why.kind() == ErrorKind::NotFound => None,
            Err(why) => return Some(Err(why)),
        };
        Some(Ok(None))
    }
}

impl Walk {
    fn visit(&mut self, folder: &str, entry: &DirEntry) -> Option<Entry> {
        let name = entry.file_name().to_string_lossy().into_owned();
        let key = format!("{folder}{name}");
        if !key.starts_with(&self.prefix) || is_draft(&name) {
            return None;
        }
        let is_folder = entry.file_type().is_ok_and(|it| it.is_dir());
        match fs::metadata(entry.path()) {
            Err(why) if why.kind() == ErrorKind::NotFound => {}
            Err(_) if !is_folder => return Some((key, 0)),
            Ok(file) if !file.is_dir() => return Some((key, file.len())),
            // File systems have folders of their own in their roots, which perhaps only root may read.
            _ if key.starts_with(['.', '_']) || key == "lost+found" => {}
            _ => self.unopened.push(key + "/"),
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_folder_is_listed_however_long_all_of_it_takes() {
        let names = (0..4000).map(|number| {
            std::thread::sleep(Duration::from_millis(1));
            Ok(Some((String::new(), number)))
        });
        assert_eq!(in_steps(&Patience::default(), names).await.map(|it| it.len()), Ok(4000));
    }

    #[tokio::test]
    async fn a_folder_whose_every_step_is_slow_is_listed_at_a_later_try() {
        let patience = Patience::default();
        let names = (0..1).map(|number| {
            std::thread::sleep(Duration::from_millis(3500));
            Ok(Some((String::new(), number)))
        });
        for _ in 0..4 {
            if in_steps(&patience, names.clone()).await.is_ok() {
                return;
            }
        }
        panic!("no try was given more time");
    }

    /// A link to itself stands for a file whose `stat` fails.
    #[cfg(unix)]
    #[tokio::test]
    async fn a_file_that_cannot_be_looked_at_is_listed_beside_the_others() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join("home/snapshots");
        fs::create_dir_all(&folder).unwrap();
        fs::create_dir(root.path().join("lost+found")).unwrap();
        for name in ["a-1", "a-3#1", "../../lost+found/a"] {
            fs::write(folder.join(name), "abc").unwrap();
        }
        std::os::unix::fs::symlink("a-2", folder.join("a-2")).unwrap();
        let store = crate::Backend::new(crate::Options::Folder(root.path().into())).unwrap();

        let both = vec![("home/snapshots/a-1".into(), 3), ("home/snapshots/a-2".into(), 0)];
        for prefix in ["", "ho", "home/", "home/snapshots/", "home/snapshots/a-"] {
            assert_eq!(store.list(prefix).await, Ok(both.clone()), "{prefix}");
        }
        for prefix in ["other", "other/", "home/snapshots/b-"] {
            assert_eq!(store.list(prefix).await, Ok(Vec::new()), "{prefix}");
        }
        assert!(store.list("home/snapshots/a-2/").await.is_err(), "that folder can't be read");
    }
}
