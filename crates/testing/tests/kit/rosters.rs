//! Listing an actor's sessions, and asking several actors.

use decant::*;
use decant_testing::World;

/// It notes whom each turn has found, with a mark for those who aren't present.
#[data]
#[derive(Default)]
struct Hall<const IS_CREATED: bool> {
    seen: Vec<String>,
    listed_at_the_start: Option<u64>,
    sizes: Gathering<Option<u64>>,
    gathered: Vec<Vec<Option<u64>>>,
}

#[data]
struct Look {
    kick: bool,
}
message!(Look, "look");

#[data]
struct Size {}
message!(Size, "size" => u64);

/// Asks each list of halls in turn, so only the last one counts.
#[data]
struct Survey {
    lists: Vec<Vec<String>>,
}
message!(Survey, "survey");

impl<const IS_CREATED: bool> Hall<IS_CREATED> {
    fn look(&mut self, cx: &Context<Self>) {
        let mark = |it: &OpenSession| match it.presence {
            Presence::Present => it.client.subject.clone(),
            Presence::InDoubt => format!("{}?", it.client.subject),
            Presence::Away => format!("{}!", it.client.subject),
        };
        let mut names = Vec::from_iter(cx.sessions().iter().map(mark));
        names.sort();
        self.seen.push(names.join(" "));
    }
}

impl<const IS_CREATED: bool> Actor for Hall<IS_CREATED> {
    const KIND: &str = "hall";
    const PRESENCE: bool = true;
    const CREATE: Create = if IS_CREATED { Create::OnlyBy(&["look"]) } else { Create::ByAnything };

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Look>().internal::<Size>().internal::<Survey>().answer::<Size>();
    }

    fn on_start(&mut self, cx: &mut Context<Self>) {
        self.listed_at_the_start = Some(cx.sessions().len() as u64);
    }

    fn on_join(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        self.look(cx);
    }

    fn on_doubt(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        self.look(cx);
    }

    fn on_away(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        self.look(cx);
    }

    fn on_back(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        self.look(cx);
    }

    fn on_leave(&mut self, _: SessionId, _: &Client, _: &Failure, cx: &mut Context<Self>) {
        self.look(cx);
    }
}

impl<const IS_CREATED: bool> Handle<Look> for Hall<IS_CREATED> {
    fn handle(&mut self, Look { kick }: Look, cx: &mut Context<Self>) {
        cx.session().filter(|_| kick).into_iter().for_each(|it| cx.close(it, "kicked"));
        self.look(cx);
    }
}

impl<const IS_CREATED: bool> Handle<Size> for Hall<IS_CREATED> {
    fn handle(&mut self, _: Size, cx: &mut Context<Self>) -> u64 {
        cx.key().parse().expect("a hall without a number fails")
    }
}

impl<const IS_CREATED: bool> Handle<Survey> for Hall<IS_CREATED> {
    fn handle(&mut self, Survey { lists }: Survey, cx: &mut Context<Self>) {
        for halls in lists {
            self.sizes = cx.ask_all(halls.iter().map(Self::at), Size {});
        }
    }
}

impl<const IS_CREATED: bool> HandleAnswer<Size> for Hall<IS_CREATED> {
    type Then = Slot;

    fn handle_answer(&mut self, size: Result<u64, Failure>, slot: Slot, _: &mut Context<Self>) {
        self.gathered.extend(self.sizes.add(slot, size.ok()));
    }
}

#[test]
fn each_turn_lists_the_sessions_as_its_hooks_have_told_them() {
    let (mut world, hall) = (World::new(Game::new(1).actor::<Hall<false>>()), Hall::<false>::at(1));
    let [ann, bob] = ["ann", "bob"].map(|name| world.join(&hall, name).unwrap());
    world.doubt(&bob);
    world.drop_out(&bob);
    world.come_back(&bob);
    world.leave(bob);
    world.ask(&ann, Look { kick: true }).unwrap();
    world.ask_as_actor(&hall, Look { kick: false }).unwrap();
    let seen = ["ann", "ann bob", "ann bob?", "ann bob!", "ann bob", "ann", "", ""];
    assert_eq!(world.state(&hall).unwrap().seen, seen);
}

#[test]
fn the_session_that_starts_an_actor_is_not_listed_in_on_start() {
    let (mut world, hall) = (World::new(Game::new(1).actor::<Hall<false>>()), Hall::<false>::at(1));
    let _ann = world.join(&hall, "ann").unwrap();
    assert_eq!(world.state(&hall).unwrap().listed_at_the_start, Some(0), "by a join");

    let (mut world, hall) = (World::new(Game::new(1).actor::<Hall<true>>()), Hall::<true>::at(1));
    let bob = world.join(&hall, "bob").unwrap();
    world.ask(&bob, Look { kick: false }).unwrap();
    assert_eq!(world.state(&hall).unwrap().listed_at_the_start, Some(0), "by a message");
}

#[test]
fn a_client_that_came_before_the_actor_is_listed_from_its_on_join_on() {
    let (mut world, hall) = (World::new(Game::new(1).actor::<Hall<true>>()), Hall::<true>::at(1));
    let [_ann, bob] = ["ann", "bob"].map(|name| world.join(&hall, name).unwrap());
    world.ask(&bob, Look { kick: false }).unwrap();
    assert_eq!(world.state(&hall).unwrap().seen, ["bob", "bob", "ann bob"]);
}

#[test]
fn a_gathering_gives_all_answers_in_order_and_none_of_an_earlier_one() {
    let (mut world, hall) = (World::new(Game::new(1).actor::<Hall<false>>()), Hall::<false>::at(1));
    world.allow_warnings();
    let list = |names: &str| Vec::from_iter(names.split_whitespace().map(String::from));
    world.ask_as_actor(&hall, Survey { lists: vec![list("2 3 4 5"), list("9 x 7")] }).unwrap();
    let Hall { gathered, sizes, .. } = world.state(&hall).unwrap();
    assert_eq!((gathered, sizes.is_waiting()), (vec![vec![Some(9), None, Some(7)]], false));
    let why = world.ask_as_actor(&hall, Survey { lists: vec![list("")] }).unwrap_err();
    assert!(why.reason.contains("nobody to ask"), "{why}");
}
