//! Compiles generated files with `tsc`, `mcs` and `g++`, and runs them on the libraries that `make clients` builds.
//!
//! Each language's program mirrors the frames on its input. After each it writes its view back, with the
//! changes that were reported. If a patch may fail to fit, the whole view that the client would then ask for follows it.

mod json;
mod knots;
#[path = "../../../data/tests/turns/play.rs"]
mod play;
#[path = "../../../data/tests/turns/worlds.rs"]
#[allow(dead_code, reason = "a client can't tell its three releases apart")]
mod worlds;
#[allow(clippy::enum_variant_names, reason = "its names are meant to collide")]
mod zoo;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use decant_data::{Data, Key, Map, codec, data, patch::view};
use decant_schema::clients::{Interface, Kind};
use fastrand::Rng;

use play::Play;

type Rows = BTreeMap<u32, (f32, f32)>;

#[data(key)]
struct Spot {
    x: u8,
}

/// The game's key has a field that the client's lacks.
#[data(key)]
struct SpotOnFloor {
    x: u8,
    floor: u8,
}

#[data]
struct Chests<K: Key> {
    sorted: BTreeMap<K, u8>,
    shared: Map<K, (u8, u8)>,
    open: BTreeSet<K>,
}

impl Chests<SpotOnFloor> {
    fn stir(&mut self, r: &mut Rng) {
        let (key, gold) = (SpotOnFloor { x: r.u8(..3), floor: r.u8(..2) }, r.u8(..));
        self.sorted.retain(|_, _| r.bool());
        self.shared.retain(|_, _| r.bool());
        self.open.retain(|_| r.bool());
        match r.u8(..3) {
            0 => _ = self.sorted.insert(key, gold),
            1 => _ = self.shared.insert(key, (gold, 0)),
            _ => _ = self.open.insert(key),
        }
    }

    /// What the client's types make of it, unless two keys become one.
    fn seen(&self) -> Option<Chests<Spot>> {
        let spot = |it: &SpotOnFloor| Spot { x: it.x };
        let seen = Chests {
            sorted: self.sorted.iter().map(|it| (spot(it.0), *it.1)).collect(),
            shared: self.shared.iter().map(|it| (spot(it.0), *it.1)).collect(),
            open: self.open.iter().map(spot).collect(),
        };
        Some(seen).filter(|it| it.count() == self.count())
    }
}

impl<K: Key> Chests<K> {
    fn new() -> Self {
        Self { sorted: BTreeMap::new(), shared: Map::new(), open: BTreeSet::new() }
    }

    fn count(&self) -> usize {
        self.sorted.len() + self.shared.len() + self.open.len()
    }
}

#[data]
struct All {
    chests: Chests<Spot>,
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
    chests: Chests<SpotOnFloor>,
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

struct Frame {
    /// Without one, the whole view is sent.
    patch: Option<Vec<u8>>,
    whole: Vec<u8>,
    /// Whether a client with the older types may need the whole view in place of the patch.
    may_need_whole: bool,
    /// What that client must show then. Without one it must be stale.
    view: Option<All>,
}

fn frames() -> Vec<Frame> {
    let mut frames = Vec::new();
    for seed in 0..20 {
        let (r, size) = (&mut Rng::with_seed(seed), [2, 5, 5, 20][seed as usize % 4]);
        let (zoo, world) = Play::draw(r, size);
        let mut sent = Sent {
            only_in_game: Rows::new(),
            chests: Chests::new(),
            zoo,
            world,
            rows: Rows::new(),
        };
        for turn in 0..30 {
            let old = sent.clone();
            (0..[0, 1, 5, 200][r.usize(..4)]).for_each(|_| sent.world.play(r, size));
            (0..r.u8(..2)).for_each(|_| sent.zoo.play(r, size));
            for _ in 0..[0, 1, 12][r.usize(..3)] {
                sent.rows.insert(r.u32(..16), (r.f32(), r.f32()));
                sent.rows.remove(&r.u32(..40));
            }
            sent.only_in_game = sent.rows.clone();
            (0..r.u8(..2)).for_each(|_| sent.chests.stir(r));
            let patch = view::diff(&sent, &old, usize::MAX).unwrap();
            let Sent { rows, world, zoo, chests, .. } = sent.clone();
            frames.push(Frame {
                patch: (turn % 7 > 0).then(|| patch.unwrap_or(view::UNCHANGED.into())),
                whole: bytes_of(&sent),
                may_need_whole: turn % 7 == 0
                    || !chests.same(&old.chests)
                    || chests.seen().is_none(),
                view: chests.seen().map(|chests| All {
                    chests,
                    rows,
                    world,
                    zoo,
                    only_in_client: 5,
                }),
            });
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
    let line = |it: &Frame| {
        let patch = it.patch.iter().map(|it| format!("patch:{}", to_hex(it)));
        let whole = it.may_need_whole.then(|| format!("whole:{}", to_hex(&it.whole)));
        Vec::from_iter(patch.chain(whole)).join(" ") + "\n"
    };
    fs::write(&input, String::from_iter(frames.iter().map(line))).unwrap();
    let output = run(program.current_dir(folder).stdin(File::open(input).unwrap())).unwrap();
    assert_eq!(output.lines().count(), frames.len());
    for (at, (line, frame)) in output.lines().zip(&frames).enumerate() {
        assert_eq!(line == "stale", frame.view.is_none(), "frame {at}");
        let Some(view) = &frame.view else { continue };
        let (hex, reported) = line.trim_start_matches("first ").split_once(' ').unwrap();
        let [back, sent] = [hex, &to_hex(&bytes_of(view))].map(|hex| {
            from_hex(
                &same_nans.iter().fold(hex.to_owned(), |it, nan| it.replace(nan, same_nans[0])),
            )
        });
        let difference = view::diff(&back, &sent, usize::MAX).unwrap();
        assert_eq!(difference.map(|it| it.escape_ascii().to_string()), None, "frame {at}");
        let had_a_view = frames[..at].last().is_some_and(|it| it.view.is_some());
        let may_begin_anew = !had_a_view || (frame.patch.is_some() && frame.may_need_whole);
        assert!(may_begin_anew || !line.starts_with("first "), "frame {at}");
        let old = frames[..at].last().filter(|_| !line.starts_with("first "));
        assert_eq!(reported, changes(old.and_then(|it| it.view.as_ref()), view), "frame {at}");
    }
}

fn in_checkout(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

#[test]
fn rust_mirrors_every_shape() {
    let mut mirror = None::<All>;
    for (at, frame) in frames().into_iter().enumerate() {
        let patched = mirror
            .zip(frame.patch)
            .and_then(|(mut it, patch)| view::apply(&mut it, &patch).ok().map(|()| it));
        assert!(patched.is_some() || frame.may_need_whole, "frame {at}");
        mirror = patched.or_else(|| decant_wire::typed::read(&frame.whole).ok());
        assert!(mirror.same(&frame.view), "frame {at}");
    }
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

#[test]
fn cpp_mirrors_and_sends_every_shape_and_refuses_a_wrong_call() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    fs::write(folder.join("game.hpp"), interface().cpp("game")).unwrap();
    fs::write(folder.join("knots.hpp"), knots::interface().cpp("new")).unwrap();
    fs::write(folder.join("mirror.cpp"), include_str!("mirror.cpp")).unwrap();
    let compile = |compiler: &str, options: &str| {
        let always = "mirror.cpp -Wall -Wextra -Wpedantic -Wconversion -Wshadow -Werror -fno-exceptions -fno-rtti";
        let mut command = Command::new(compiler);
        command.args(always.split(' ')).args(options.split(' ')).current_dir(folder);
        run(command.arg("-I").arg(in_checkout("clients/cpp/include")))
    };
    let errors = compile("clang++", "-std=c++20 -fsyntax-only -fno-caret-diagnostics -DMISTAKES");
    let errors = errors.unwrap_err();
    let lines = errors.lines().filter(|it| it.contains(" error: ")).map(|it| it.split(':').nth(1));
    assert!(lines.eq(["15", "16", "17"].map(Some)), "{errors}");
    let sanitized = "-std=c++17 -fsanitize=address,undefined -fno-sanitize-recover -o mirror";
    compile("g++", &format!("{sanitized} -ffunction-sections -Wl,--gc-sections")).unwrap();
    check_mirror(folder, &mut Command::new(folder.join("mirror")), &[]);
}
