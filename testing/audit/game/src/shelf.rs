//! Idle actors in bulk: filled before the faults, and weighed after them.

use decant::{Actor, Context, Failure, Handle, HandleAnswer, Inbox, SessionId, data, message};

#[data]
#[derive(Default)]
pub(crate) struct Jar {
    weight: u64,
}

/// Adds to a jar, and is answered with its weight.
#[data]
pub(crate) struct Pour(u64);
message!(Pour, "pour" => u64);

impl Actor for Jar {
    const KIND: &str = "jar";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Pour>();
    }
}

impl Handle<Pour> for Jar {
    fn handle(&mut self, Pour(weight): Pour, _: &mut Context<Self>) -> u64 {
        self.weight += weight;
        self.weight
    }
}

/// Goes round its jars a few at a time, and counts those that weigh what they should: their own
/// number.
#[data]
#[derive(Default)]
pub(crate) struct Shelf {
    asker: Option<SessionId>,
    filling: bool,
    jars: u64,
    asked: u64,
    count: Counted,
}

const AT_ONCE: u64 = 500;

#[data]
struct Round {
    jars: u64,
    filling: bool,
}
message!(Round, "round");

#[data]
#[derive(Default)]
struct Counted {
    right: u64,
    wrong: u64,
}
message!(Counted, "counted");

impl Actor for Shelf {
    const KIND: &str = "shelf";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Round>().answer::<Pour>();
    }
}

impl Shelf {
    fn go_on(&mut self, cx: &mut Context<Self>) {
        let answered = self.count.right + self.count.wrong;
        while self.asked < self.jars.min(answered + AT_ONCE) {
            self.asked += 1;
            let jar = Jar::at(format!("{}-{}", cx.key(), self.asked));
            cx.ask(&jar, Pour(if self.filling { self.asked } else { 0 }), self.asked);
        }
        if let Some(asker) = self.asker.filter(|_| answered >= self.jars) {
            cx.push(asker, &self.count);
        }
    }
}

impl Handle<Round> for Shelf {
    fn handle(&mut self, Round { jars, filling }: Round, cx: &mut Context<Self>) {
        *self = Self { asker: cx.session(), filling, jars, ..Self::default() };
        self.go_on(cx);
    }
}

impl HandleAnswer<Pour> for Shelf {
    type Then = u64;

    fn handle_answer(&mut self, weight: Result<u64, Failure>, number: u64, cx: &mut Context<Self>) {
        if weight == Ok(number) {
            self.count.right += 1;
        } else {
            self.count.wrong += 1;
        }
        self.go_on(cx);
    }
}
