//! An actor that keeps values which are hard to save, and describes what it has.

use std::io::Write;
use std::time::Duration;

use decant::{Actor, Context, Handle, Inbox, Opaque, SessionId, TimerId, data, message};
use serde::{Deserialize, Serialize};
use serde_json::Value;

#[data]
#[derive(Default)]
pub(crate) struct Chest {
    lock: Opaque<Lock>,
    label: Option<Option<u8>>,
    chain: Option<Box<Link>>,
    posts: Vec<Opaque<Value>>,
    rings: u64,
    coins: u64,
}

/// Serde reads a tagged enum through a buffer, which calls every format human readable.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Lock {
    #[default]
    Open,
    Shut {
        by: Option<SessionId>,
        until: TimerId,
    },
}

#[data]
struct Link {
    next: Option<Box<Link>>,
}

#[data(rename_all = "snake_case")]
enum Filling {
    Nothing,
    Lock,
    BlankLabel,
    Chain,
    Post,
    /// A post for another chest.
    Letter,
    /// A timer that is set after the turn's generator was seeded.
    SeededTimer,
    /// A turn that is long, but within the limit.
    LongTurn,
    /// A turn that ends its process.
    Exit,
}

#[data]
struct Fill {
    with: Filling,
    #[data(added)]
    data: Option<Opaque<Value>>,
}
message!(Fill, "fill" => Contents);

#[data]
struct Contents {
    /// In Rust's own words, since JSON would hide some differences.
    described: String,
    posts: usize,
    rings: u64,
    coins: u64,
}

#[data]
struct Post {
    data: Opaque<Value>,
}
message!(Post, "post");

#[data]
struct Ring {}
message!(Ring, "ring");

/// Only a backend may send this.
#[data]
struct Grant {}
message!(Grant, "grant" => u64);

/// A turn that never ends. It has a handler of its own, since a node may stop running that.
#[data]
struct Stall {}
message!(Stall, "stall");

const LINKS: usize = 1100;
const LONG_TURN: Duration = Duration::from_secs(3);

impl Actor for Chest {
    const KIND: &str = "chest";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Fill>().public::<Stall>().backend::<Grant>();
        inbox.internal::<Post>().internal::<Ring>();
    }
}

impl Chest {
    fn contents(&self) -> Contents {
        let Self { lock, label, posts, rings, coins, .. } = self;
        let links = std::iter::successors(self.chain.as_ref(), |link| link.next.as_ref()).count();
        let described = format!("{lock:?} {label:?} {links} {posts:?}");
        Contents { described, posts: posts.len(), rings: *rings, coins: *coins }
    }
}

impl Handle<Fill> for Chest {
    fn handle(&mut self, Fill { with, data }: Fill, cx: &mut Context<Self>) -> Contents {
        let data = data.unwrap_or_default();
        match with {
            Filling::Nothing => {}
            Filling::Lock => {
                let until = cx.after(Duration::from_secs(86_400), Ring {});
                self.lock = Lock::Shut { by: cx.session(), until }.into();
            }
            Filling::BlankLabel => self.label = Some(None),
            Filling::Chain => {
                self.chain = (0..LINKS).fold(None, |next, _| Some(Box::new(Link { next })));
            }
            Filling::Post => self.posts.push(data),
            Filling::Letter => {
                // Wrapped, a body that was just shallow enough for the door is a level deeper.
                let post = Post { data: Value::Array(vec![data.to_inner()]).into() };
                cx.tell(&Self::at(format!("{}-heir", cx.key())), post);
            }
            Filling::SeededTimer => {
                cx.random().seed(7);
                cx.after(Duration::from_secs(2), Ring {});
            }
            Filling::LongTurn => {
                // No client sees a run that is thrown away, so each leaves a line in its node's log.
                let line = format!("audit-long-turn {}\n", cx.address());
                _ = std::io::stderr().write_all(line.as_bytes());
                std::thread::sleep(LONG_TURN);
            }
            Filling::Exit => std::process::exit(3),
        }
        self.contents()
    }
}

impl Handle<Stall> for Chest {
    fn handle(&mut self, _: Stall, _: &mut Context<Self>) {
        std::thread::sleep(Duration::MAX);
    }
}

impl Handle<Post> for Chest {
    fn handle(&mut self, post: Post, _: &mut Context<Self>) {
        self.posts.push(Value::from(post.data.is_array()).into());
    }
}

impl Handle<Ring> for Chest {
    fn handle(&mut self, _: Ring, _: &mut Context<Self>) {
        self.rings += 1;
    }
}

impl Handle<Grant> for Chest {
    fn handle(&mut self, _: Grant, _: &mut Context<Self>) -> u64 {
        self.coins += 1;
        self.coins
    }
}
