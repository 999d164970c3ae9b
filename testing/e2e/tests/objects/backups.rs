//! A backup in a folder, whose manifest comes late or whose bytes rot.

use std::{
    fs,
    path::{Path, PathBuf},
};

use decant_core::{
    api::backup::{Manifest, Part, checksum},
    ids::{AddressKey, Generation},
    time::WallTime,
};
use decant_object_store::Error;
use tempfile::tempdir;

use crate::{folder::options, *};

/// Writes a backup's one object, and returns the manifest that would complete it.
pub(crate) fn write_part(by: &Client, place: &Options, time: u64, text: &'static str) -> Manifest {
    let part = Part {
        prefix: format!("snapshots/{time}-"),
        objects: 1,
        bytes: text.len() as u64,
        checksums: vec![checksum([text.as_bytes()])],
        ..Part::default()
    };
    let (object, (sender, result)) = (part.keys().next().unwrap(), mpsc::channel());
    by.objects.export(place.clone(), (object, vec![text.into()]), move |it| _ = sender.send(it));
    result.recv().unwrap().unwrap();
    Manifest {
        format: 1,
        time: WallTime(time),
        cluster_time: WallTime(time),
        clock_steps: Default::default(),
        game_version: 1,
        address_key: AddressKey(0x777777),
        generation: Generation(1),
        parts: vec![part],
        bans: Vec::new(),
        schemas: Vec::new(),
    }
}

/// Returns the backup's one object, as the client's own store then has it.
pub(crate) fn restore(to: &Client, place: &Options) -> Result<Bytes, Error> {
    let part = &wait(to.objects.read_backup(place.clone()))?.parts[0];
    let key = part.keys().next().unwrap();
    wait(to.objects.import(place.clone(), vec![(key.clone(), part.checksums[0])]))?;
    let Ok(ObjectReply::Data(bytes)) = to.ask(get(&key, None)) else { panic!("it wasn't copied") };
    Ok(bytes)
}

fn path(place: &Options) -> &Path {
    let Options::Folder(path) = place else { panic!("no folder") };
    path
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] }).collect()
}

/// The clock of the second attempt is behind.
#[test]
fn a_manifest_that_is_stored_late_does_not_replace_that_of_a_later_attempt() {
    let root = tempdir().unwrap();
    let [old, place, new] = ["old", "backup", "new"].map(|name| options(root.path(), name));
    let (old, manifest) = (Client::founder(old), path(&place).join("manifest.json"));
    let close = |manifest| wait(old.objects.close_backup(place.clone(), Some(manifest)));
    close(write_part(&old, &place, 2, "first")).unwrap();
    let late = fs::read(&manifest).unwrap();
    fs::remove_file(&manifest).unwrap();

    close(write_part(&old, &place, 1, "second")).unwrap();
    fs::write(&manifest, late).unwrap();
    assert_eq!(restore(&Client::founder(new), &place), Ok("second".into()));
}

#[test]
fn a_backup_can_be_closed_again_and_not_replaced() {
    let root = tempdir().unwrap();
    let (old, place) =
        (Client::founder(options(root.path(), "old")), options(root.path(), "backup"));
    let close = |manifest| wait(old.objects.close_backup(place.clone(), manifest));
    let [first, second] = [1, 2].map(|time| write_part(&old, &place, time, "actors"));
    assert_eq!([close(Some(first.clone())), close(Some(first))], [Ok(()), Ok(())]);
    for manifest in [None, Some(second)] {
        assert!(close(manifest).unwrap_err().to_string().contains("is there already"));
    }
}

/// Whoever drops the backup would delete those too.
#[test]
fn no_backup_goes_to_a_folder_with_other_things_whatever_their_names() {
    let root = tempdir().unwrap();
    let old = Client::founder(options(root.path(), "old"));
    for (number, name) in ["2027-01-04T10:00:00", "last week", "lost+found"].iter().enumerate() {
        let place = options(root.path(), &format!("backup-{number}"));
        fs::create_dir_all(path(&place).join(name)).unwrap();
        fs::write(path(&place).join(name).join("manifest.json"), "").unwrap();
        let closed = wait(old.objects.close_backup(place, None));
        assert_eq!(closed.is_ok(), *name == "lost+found", "{name}: {closed:?}");
    }
}

#[test]
fn no_flipped_bit_in_a_backup_is_restored() {
    let root = tempdir().unwrap();
    let [old, place, new] = ["old", "backup", "new"].map(|name| options(root.path(), name));
    let (old, new) = (Client::founder(old), Client::founder(new));
    let manifest = write_part(&old, &place, 1, "actors");
    wait(old.objects.close_backup(place.clone(), Some(manifest))).unwrap();
    for file in files(path(&place)) {
        let sound = fs::read(&file).unwrap();
        for byte in 0..sound.len() {
            let mut rotten = sound.clone();
            rotten[byte] ^= 1;
            fs::write(&file, rotten).unwrap();
            let why = restore(&new, &place).expect_err(&format!("byte {byte} of {file:?}"));
            assert!(why.to_string().contains("is damaged"), "{why}");
        }
        fs::write(&file, sound).unwrap();
    }
    assert_eq!(restore(&new, &place), Ok("actors".into()));
}

#[test]
fn a_restore_copies_nothing_into_a_folder_that_is_unmounted() {
    let root = tempdir().unwrap();
    let [old, new, place] = ["old", "new", "backup"].map(|name| options(root.path(), name));
    let (by, to) = (Client::founder(old), Client::founder(new.clone()));
    let manifest = write_part(&by, &place, 1, "precious");
    let part = manifest.parts[0].clone();
    wait(by.objects.close_backup(place.clone(), Some(manifest))).unwrap();

    let away = root.path().join("away");
    fs::rename(path(&new), &away).unwrap();
    fs::create_dir(path(&new)).unwrap();
    let objects = part.keys().zip(part.checksums.clone()).collect();
    assert_eq!(wait(to.objects.import(place.clone(), objects)), Err(Error::Unmarked));
    fs::remove_dir(path(&new)).expect("it is still empty");

    fs::rename(&away, path(&new)).unwrap();
    assert_eq!(restore(&to, &place).unwrap(), "precious");
}

/// A write that an unmount has cut into leaves such a file.
#[test]
fn a_restore_takes_no_stray_file_in_a_mount_point_for_an_object_that_it_has_copied() {
    let root = tempdir().unwrap();
    let [old, new, place] = ["old", "new", "backup"].map(|name| options(root.path(), name));
    let (by, to) = (Client::founder(old), Client::founder(new.clone()));
    let manifest = write_part(&by, &place, 1, "precious");
    let part = manifest.parts[0].clone();
    wait(by.objects.close_backup(place.clone(), Some(manifest))).unwrap();
    assert_eq!(restore(&to, &place).unwrap(), "precious");

    fs::remove_dir_all(path(&new).join("_cluster")).unwrap();
    let objects = part.keys().zip(part.checksums.clone()).collect();
    assert_eq!(wait(to.objects.import(place, objects)), Err(Error::Unmarked));
}
