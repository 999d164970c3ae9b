//! Compiles generated files with `tsc` and `mcs`, and runs them on the libraries that `make clients` builds.
//!
//! Each language's program mirrors the frames on its input. After each it writes its view back, with the
//! changes that were reported.

#[path = "../../../data/tests/turns/play.rs"]
mod play;
#[path = "../../../data/tests/turns/worlds.rs"]
#[allow(dead_code, reason = "a client can't tell its three releases apart")]
mod worlds;
#[allow(clippy::enum_variant_names, reason = "its names are meant to collide")]
mod zoo;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use decant_data::{Data, codec, data, patch::view};
use decant_schema::clients::{Interface, Kind};
use fastrand::Rng;

use play::Play;

type Rows = BTreeMap<u32, (f32, f32)>;

#[data]
struct All {
    rows: Rows,
    world: worlds::shared::World,
    zoo: zoo::Zoo,
    #[data(added = 5)]
    only_in_client: u8,
}

/// The view of another release than the client's.
#[data]
struct Sent {
    only_in_game: Rows,
    zoo: zoo::Zoo,
    world: worlds::shared::World,
    rows: Rows,
}

#[data]
struct Pay {
    coins: u64,
}

fn interface() -> Interface {
    Interface::new(|it| {
        let mut kind = |name| Kind {
            name,
            messages: ["pay", "Pay", "__proto__", "new", zoo::CODE]
                .map(|name| (name, it.of::<Pay>(), it.of::<Result<u64, String>>()))
                .into(),
            pushes: ["paid", "__proto__", "actor", zoo::CODE]
                .map(|name| (name, it.of::<Pay>()))
                .into(),
            view: Some(it.of::<All>()),
        };
        vec![kind("room"), kind("Room"), kind("on"), kind("__proto__"), kind(zoo::CODE)]
    })
}

fn bytes_of(value: &impl Data) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::write(&mut bytes, value).unwrap();
    bytes
}

/// The lines of a program's input, each with the view that it leads to.
fn frames() -> Vec<(String, All)> {
    let mut frames = Vec::new();
    for seed in 0..20 {
        let (r, size) = (&mut Rng::with_seed(seed), [2, 5, 5, 20][seed as usize % 4]);
        let (zoo, world) = Play::draw(r, size);
        let mut sent = Sent { only_in_game: Rows::new(), zoo, world, rows: Rows::new() };
        for turn in 0..30 {
            let old = sent.clone();
            (0..[0, 1, 5, 200][r.usize(..4)]).for_each(|_| sent.world.play(r, size));
            (0..r.u8(..2)).for_each(|_| sent.zoo.play(r, size));
            for _ in 0..[0, 1, 12][r.usize(..3)] {
                sent.rows.insert(r.u32(..16), (r.f32(), r.f32()));
                sent.rows.remove(&r.u32(..40));
            }
            sent.only_in_game = sent.rows.clone();
            let (sort, body) = match view::diff(&sent, &old, usize::MAX).unwrap() {
                _ if turn % 7 == 0 => ("whole", bytes_of(&sent)),
                patch => ("patch", patch.unwrap_or(view::UNCHANGED.into())),
            };
            let hex = to_hex(&body);
            let Sent { rows, world, zoo, .. } = sent.clone();
            frames.push((format!("{sort} {hex}\n"), All { rows, world, zoo, only_in_client: 5 }));
        }
    }
    frames
}

/// The added, removed and updated rows, and whether the zoo has changed.
fn changes(old: Option<&All>, new: &All) -> String {
    let (before, after) = (old.map(|it| it.rows.clone()).unwrap_or_default(), &new.rows);
    let keys = |test: fn(Option<&_>, Option<&_>) -> bool| {
        let keys = (0..16).filter(|key| test(before.get(key), after.get(key)));
        Vec::from_iter(keys.map(|key| key.to_string())).join(",")
    };
    let (added, removed) =
        (keys(|a, b| a.is_none() && b.is_some()), keys(|a, b| a.is_some() && b.is_none()));
    let updated = keys(|a, b| a.is_some() && b.is_some() && a != b);
    format!("+{added} -{removed} ~{updated} {}", old.is_none_or(|it| !it.zoo.same(&new.zoo)))
}

fn run(command: &mut Command) -> Result<String, String> {
    let output = command.output().expect("the tools of `make clients` are installed");
    let text = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    if output.status.success() { Ok(text) } else { Err(text.chars().take(3000).collect()) }
}

fn to_hex(bytes: &[u8]) -> String {
    String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")))
}

fn from_hex(hex: &str) -> All {
    let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
    codec::read(&Vec::from_iter((0..hex.len()).step_by(2).map(byte))).unwrap()
}

/// `same_nans` are the encodings that are one value in the program's language.
fn check_mirror(folder: &Path, program: &mut Command, same_nans: &[&str]) {
    let (frames, input) = (frames(), folder.join("frames"));
    fs::write(&input, String::from_iter(frames.iter().map(|it| it.0.as_str()))).unwrap();
    let output = run(program.current_dir(folder).stdin(File::open(input).unwrap())).unwrap();
    assert_eq!(output.lines().count(), frames.len());
    for (at, (line, (_, view))) in output.lines().zip(&frames).enumerate() {
        let (hex, reported) = line.split_once(' ').unwrap();
        let [back, sent] = [hex, &to_hex(&bytes_of(view))].map(|hex| {
            from_hex(
                &same_nans.iter().fold(hex.to_owned(), |it, nan| it.replace(nan, same_nans[0])),
            )
        });
        let difference = view::diff(&back, &sent, usize::MAX).unwrap();
        assert_eq!(difference.map(|it| it.escape_ascii().to_string()), None, "frame {at}");
        assert_eq!(reported, changes(frames[..at].last().map(|it| &it.1), view), "frame {at}");
    }
}

fn in_checkout(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

#[test]
fn typescript_mirrors_and_sends_every_shape_and_refuses_a_wrong_call() {
    let (folder, library) = (tempfile::tempdir().unwrap(), in_checkout("clients/typescript"));
    let (folder, modules) = (folder.path(), library.join("node_modules"));
    fs::create_dir(folder.join("node_modules")).unwrap();
    run(Command::new("ln").arg("-s").args([library, folder.join("node_modules/decant-client")]))
        .unwrap();
    fs::write(folder.join("game.mts"), interface().typescript()).unwrap();
    fs::write(folder.join("mirror.mts"), include_str!("mirror.mts")).unwrap();
    let options = "mirror.mts --strict --skipLibCheck --target es2022 --module nodenext --types node --typeRoots";
    let mut tsc = Command::new(modules.join(".bin/tsc"));
    run(tsc.args(options.split(' ')).arg(modules.join("@types")).current_dir(folder)).unwrap();
    check_mirror(
        folder,
        Command::new("node").arg("mirror.mjs"),
        &["cb7ff8000000000000", "cbfff8000000000000", "cb7ff8000000000123"],
    );
}

#[test]
fn csharp_mirrors_and_sends_every_shape_and_refuses_a_wrong_call() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    fs::copy(in_checkout("target/csharp/Decant.dll"), folder.join("Decant.dll"))
        .expect("`make clients` has run");
    fs::write(folder.join("Game.cs"), interface().csharp("game")).unwrap();
    fs::write(folder.join("Mirror.cs"), include_str!("Mirror.cs")).unwrap();
    let compile = |symbol: &str| {
        let options = "-warnaserror -checked -langversion:7.2 -r:Decant.dll -r:System.Numerics -out:Decant.Tests.exe";
        let sources = [&format!("-define:{symbol}"), "Game.cs", "Mirror.cs"];
        run(Command::new("mcs").args(options.split(' ')).args(sources).current_dir(folder))
    };
    for (mistake, error) in
        [("WRONG_FIELD", "CS0117"), ("WRONG_TYPE", "CS0029"), ("WRONG_BODY", "CS1503")]
    {
        let errors = compile(mistake).unwrap_err();
        assert!(errors.contains(error), "{errors}");
    }
    compile("RIGHT").unwrap();
    check_mirror(folder, Command::new("mono").arg("Decant.Tests.exe"), &[]);
}
