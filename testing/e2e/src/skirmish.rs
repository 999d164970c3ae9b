//! Units of two teams that move in a fog, for the tests and the benchmark of views.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use decant::{
    Actor, Client, Context, Data, Game, Handle, HasView, Inbox, Map, Missed, SessionId, TimerId,
    data, message,
};

pub const TICK: Duration = Duration::from_millis(50);

/// How many units move in each tick.
pub const MOVING: u32 = 100;

/// The field is this wide, and an enemy is seen only in its left half.
const WIDTH: f32 = 1024.0;

/// The second release shows one more field.
pub fn game(name: &str) -> Option<Game> {
    match name {
        "skirmish-1" => {
            Some(Game::new(1).actor::<Skirmish<true, ()>>().actor::<Skirmish<false, ()>>())
        }
        "skirmish-2" => Some(
            Game::new(2).actor::<Skirmish<true, Weather>>().actor::<Skirmish<false, Weather>>(),
        ),
        _ => None,
    }
}

/// A `skirmish` is real-time, and a `siege` is saved.
#[data]
#[derive(Default)]
pub struct Skirmish<const REAL_TIME: bool = true, R = ()> {
    tick: u32,
    ticker: Option<TimerId>,
    scene: Scene,
    units: Map<u32, Unit>,
    fallen: BTreeSet<u32>,
    news: VecDeque<String>,
    release: std::marker::PhantomData<R>,
}

#[data]
#[derive(Debug, PartialEq)]
pub struct Unit {
    pub x: f32,
    pub y: f32,
    pub health: u8,
    pub team: u8,
}

/// Sets the field up anew.
#[data]
#[derive(Default)]
pub struct Scene {
    pub units: u32,
    /// A player's group is the number in its name, divided by this with a remainder. With one group there is no fog.
    pub groups: u32,
    /// Whether units also fall and return, and players change sides.
    pub is_eventful: bool,
    /// The view of this group never ends.
    pub hangs_for: Option<u32>,
}
message!(Scene, "scene");

/// Starts or stops the ticks.
#[data]
pub struct Run(pub bool);
message!(Run, "run");

/// Asks what the player of this name should see.
#[data]
pub struct Look(pub String);
message!(Look, "look" => Sight);

#[data]
struct Tick;
message!(Tick, "tick");

#[data]
#[derive(Debug, PartialEq)]
pub struct Sight {
    pub tick: u32,
    pub team: u8,
    pub units: Map<u32, Unit>,
    pub fallen: BTreeSet<u32>,
    pub news: VecDeque<String>,
    /// In an eventful scene, [`Sight::sum`], so that a client can check each value of its mirror.
    pub checksum: u32,
}

impl Sight {
    pub fn sum(&self) -> u32 {
        let units = self
            .units
            .iter()
            .map(|(id, it)| id + (8.0 * (it.x + it.y)) as u32 + u32::from(it.health));
        units
            .chain(self.fallen.iter().copied())
            .chain(self.news.iter().map(|it| it.len() as u32))
            .sum()
    }
}

/// What a release makes of the first one's view.
pub trait Release: Data + Default {
    type View: Data;
    fn view(sight: Sight) -> Self::View;
}

impl Release for () {
    type View = Sight;

    fn view(sight: Sight) -> Sight {
        sight
    }
}

#[data]
#[derive(Default)]
pub struct Weather;

#[data]
pub struct WindySight {
    winds: BTreeMap<u32, (u32, f32)>,
    tick: u32,
    team: u8,
    units: Map<u32, Unit>,
    fallen: BTreeSet<u32>,
    news: VecDeque<String>,
    checksum: u32,
}

impl Release for Weather {
    type View = WindySight;

    fn view(Sight { tick, team, units, fallen, news, checksum }: Sight) -> WindySight {
        let winds = (0..3).map(|it| (it, (tick, tick as f32))).collect();
        WindySight { winds, tick, team, units, fallen, news, checksum }
    }
}

impl<const REAL_TIME: bool, R: Release> Actor for Skirmish<REAL_TIME, R> {
    const KIND: &str = if REAL_TIME { "skirmish" } else { "siege" };
    const REAL_TIME: bool = REAL_TIME;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.backend::<Scene>().backend::<Run>().backend::<Look>().internal::<Tick>().view();
    }
}

impl<const REAL_TIME: bool, R: Release> HasView for Skirmish<REAL_TIME, R> {
    type Group = u32;
    type View = R::View;
    const PERIOD: Duration = TICK;

    fn group(&self, _: SessionId, client: &Client) -> u32 {
        self.group_of(&client.subject)
    }

    fn view(&self, group: &u32) -> R::View {
        while self.scene.hangs_for == Some(std::hint::black_box(*group)) {
            std::thread::park();
        }
        R::view(self.sight(*group))
    }
}

impl<const REAL_TIME: bool, R> Skirmish<REAL_TIME, R> {
    pub fn set_up(&mut self, scene: Scene) {
        (self.units, self.scene) = ((0..scene.units).map(recruit).collect(), scene);
    }

    pub fn march(&mut self) {
        self.tick += 1;
        let stride = self.scene.units / MOVING;
        for id in (0..MOVING).map(|it| it * stride + self.tick % stride) {
            if let Some(unit) = self.units.get_mut(&id) {
                (unit.x, unit.y) = ((unit.x + 1.25) % WIDTH, (unit.y + 0.75) % WIDTH);
            }
        }
    }

    fn group_of(&self, name: &str) -> u32 {
        let number: u32 = name.trim_start_matches(char::is_alphabetic).parse().unwrap_or(0);
        (number + if self.scene.is_eventful { self.tick / 20 } else { 0 })
            % self.scene.groups.max(1)
    }

    fn sight(&self, group: u32) -> Sight {
        let team = (group % 2) as u8;
        let seen = self.units.iter().filter(|(_, it)| it.team == team || it.x < WIDTH / 2.0);
        let units = match self.scene.groups {
            1 => self.units.clone(),
            _ => seen.map(|(id, unit)| (*id, unit.clone())).collect(),
        };
        let (fallen, news) = (self.fallen.clone(), self.news.clone());
        let sight = Sight { tick: self.tick, team, units, fallen, news, checksum: 0 };
        Sight { checksum: if self.scene.is_eventful { sight.sum() } else { 0 }, ..sight }
    }
}

fn recruit(id: u32) -> (u32, Unit) {
    let at = |step| (id * step) as f32 % WIDTH + 0.125;
    (id, Unit { x: at(37), y: at(101), health: 100, team: (id % 2) as u8 })
}

impl<const REAL_TIME: bool, R: Release> Handle<Scene> for Skirmish<REAL_TIME, R> {
    fn handle(&mut self, scene: Scene, _: &mut Context<Self>) {
        self.set_up(scene);
    }
}

impl<const REAL_TIME: bool, R: Release> Handle<Run> for Skirmish<REAL_TIME, R> {
    fn handle(&mut self, Run(runs): Run, cx: &mut Context<Self>) {
        self.ticker.into_iter().for_each(|ticker| cx.cancel(ticker));
        self.ticker = runs.then(|| cx.tick(TICK, Missed::Skip, Tick));
    }
}

impl<const REAL_TIME: bool, R: Release> Handle<Look> for Skirmish<REAL_TIME, R> {
    fn handle(&mut self, Look(name): Look, _: &mut Context<Self>) -> Sight {
        self.sight(self.group_of(&name))
    }
}

impl<const REAL_TIME: bool, R: Release> Handle<Tick> for Skirmish<REAL_TIME, R> {
    fn handle(&mut self, _: Tick, cx: &mut Context<Self>) {
        self.march();
        if !self.scene.is_eventful {
            return;
        }
        // Chance has a tick come out differently after a rewind.
        let [hit, fate] = [(); 2].map(|()| cx.random().u32(..self.scene.units));
        self.units.get_mut(&hit).into_iter().for_each(|it| it.health = it.health.wrapping_sub(7));
        if self.units.remove(&fate).is_some() {
            self.fallen.insert(fate);
            self.news.push_back(format!("{fate} fell"));
            self.news.drain(..self.news.len().saturating_sub(5));
        } else {
            self.fallen.remove(&fate);
            self.units.extend([recruit(fate)]);
        }
    }
}
