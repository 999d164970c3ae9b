//! One match: players step around a board and pick up coins until the time is up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use decant::{
    Actor, Address, Asker, Client, Context, Failure, Handle, HandleAnswer, HandleLater, HasView,
    Inbox, Ref, Sender, SessionId, data, message,
};

use crate::chat::{self, Said, Say};
use crate::player::{Award, GetProfile, Profile};
use crate::{At, Player};

pub const WIDTH: u8 = 16;
pub const HEIGHT: u8 = 12;
pub const MATCH_SECONDS: u32 = 120;
const MOST_COINS: usize = 8;
/// How long a room waits before it offers an award again, at first and at most.
const FIRST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// The actor `room/KEY`.
#[data]
#[derive(Default)]
pub struct Room {
    sessions: BTreeMap<SessionId, Ref<Player>>,
    /// The sessions whose clients have dropped out, and may yet come back.
    away: BTreeSet<SessionId>,
    /// Once the time is up, these are the pieces of those who have yet to confirm their awards.
    pieces: BTreeMap<Ref<Player>, Piece>,
    /// The pieces of those who have left. A rewind closes a plain client's channel, and it joins again.
    bench: BTreeMap<Ref<Player>, Piece>,
    coins: BTreeSet<Cell>,
    seconds_left: u32,
}

/// A place on the board, counted from its top left.
#[data(key)]
#[derive(Debug, Copy)]
pub struct Cell {
    pub x: u8,
    pub y: u8,
}

/// A player on the board.
#[data]
#[derive(Debug, Copy, PartialEq, Eq)]
pub struct Piece {
    pub x: u8,
    pub y: u8,
    pub score: u64,
    /// Whether its player has dropped out on every device.
    pub away: bool,
}

#[data(rename_all = "snake_case")]
#[derive(Debug, Copy)]
pub enum Direction {
    Up,
    Down,
    Left,
    Right,
}

/// Moves the sender by one cell. A sender who isn't on the board gets no [`Position`].
#[data]
#[derive(Debug)]
pub struct Step {
    pub direction: Direction,
}
message!(Step, "step" => Option<Position>);

/// Where a [`Step`] led.
#[data]
#[derive(Debug)]
pub struct Position {
    pub x: u8,
    pub y: u8,
    pub score: u64,
    pub away: bool,
    pub at: At,
}

/// The room's view, which the game's page mirrors.
#[data]
#[derive(Debug)]
pub struct Scene {
    pub width: u8,
    pub height: u8,
    pub players: BTreeMap<Ref<Player>, Piece>,
    pub coins: BTreeSet<Cell>,
    pub seconds_left: u32,
}

/// Asks for the [`Board`].
#[data]
#[derive(Debug)]
pub struct Look {}
message!(Look, "look" => Board);

/// The whole match. Pushed to a client that joins; the broadcasts below keep it up to date.
#[data]
#[derive(Debug)]
pub struct Board {
    pub width: u8,
    pub height: u8,
    pub players: BTreeMap<Ref<Player>, Piece>,
    pub coins: BTreeSet<Cell>,
    pub seconds_left: u32,
    pub at: At,
}
message!(Board, "board");

/// Asks for the sender's totals from earlier matches, which the room fetches from its [`Player`].
#[data]
#[derive(Debug)]
pub struct Career {}
message!(Career, "career" => Option<Profile>);

/// Broadcast when a player arrives, steps, drops out or is back. Only the newest for each player
/// matters, so a client that has fallen behind skips the rest.
#[data]
#[derive(Debug)]
pub struct Stepped {
    pub player: Ref<Player>,
    pub x: u8,
    pub y: u8,
    pub score: u64,
    pub away: bool,
}
message!(Stepped, "stepped");

/// Broadcast when a coin is picked up. A client needs every one of these.
#[data]
#[derive(Debug)]
pub struct Taken {
    pub coin: Cell,
}
message!(Taken, "taken");

/// Broadcast when a player leaves. It gives up its score, unless it is back before the end.
#[data]
#[derive(Debug)]
pub struct Left {
    pub player: Ref<Player>,
}
message!(Left, "left");

/// Broadcast each second, with the coin that appeared, if one did.
#[data]
#[derive(Debug)]
pub struct Tick {
    pub seconds_left: u32,
    pub coin: Option<Cell>,
    pub at: At,
}
message!(Tick, "tick");

/// The last broadcast.
#[data]
#[derive(Debug)]
pub struct Over {
    pub scores: BTreeMap<Ref<Player>, u64>,
}
message!(Over, "over");

#[data]
struct Second;
message!(Second, "second");

/// An award that its player has yet to confirm.
#[data]
pub struct Payout {
    to: Ref<Player>,
    award: Award,
    pause: Duration,
}
message!(Payout, "payout");

impl Actor for Room {
    const KIND: &str = "room";
    // A step shouldn't wait for a disk, and an award does.
    const REAL_TIME: bool = true;
    const PRESENCE: bool = true;
    // Its players connect to its node, and a drain moves them together.
    const SEATS: bool = true;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Step>().public::<Look>().public::<Say>().internal::<Second>();
        inbox.public::<Career>().answer::<GetProfile>().view();
        inbox.internal::<Payout>().answer::<Award>();
        inbox.pushes::<Board>().pushes::<Stepped>().pushes::<Taken>().pushes::<Left>();
        inbox.pushes::<Tick>().pushes::<Over>().pushes::<Said>();
    }

    fn on_start(&mut self, cx: &mut Context<Self>) {
        self.seconds_left = MATCH_SECONDS;
        self.coins = (0..MOST_COINS / 2).map(|_| Cell::random(cx)).collect();
        cx.every(Duration::from_secs(1), Second);
    }

    fn admit(&self, _: &Address, client: &Client) -> Result<(), String> {
        if self.seconds_left == 0 && !self.pieces.is_empty() {
            return Err("this match is over".into());
        }
        Ref::<Player>::new(&client.subject).map(drop).ok_or("that can't be a player's name".into())
    }

    fn on_join(&mut self, session: SessionId, client: &Client, cx: &mut Context<Self>) {
        if client.backend {
            return cx.push(session, &self.board(cx));
        }
        let player = Player::at(&client.subject);
        let Cell { x, y } = Cell::random(cx);
        let newcomer = Piece { x, y, score: 0, away: false };
        self.pieces.entry(player.clone()).or_insert(self.bench.remove(&player).unwrap_or(newcomer));
        self.sessions.insert(session, player.clone());
        cx.push(session, &self.board(cx));
        self.walk(player, |cell| cell, cx);
    }

    fn on_away(&mut self, session: SessionId, _: &Client, cx: &mut Context<Self>) {
        self.away.insert(session);
        self.show_presence(session, cx);
    }

    fn on_back(&mut self, session: SessionId, _: &Client, cx: &mut Context<Self>) {
        self.away.remove(&session);
        self.show_presence(session, cx);
    }

    fn on_leave(&mut self, session: SessionId, _: &Client, _: &Failure, cx: &mut Context<Self>) {
        self.away.remove(&session);
        let Some(player) = self.sessions.remove(&session) else { return };
        if self.sessions.values().any(|other| *other == player) {
            self.walk(player, |cell| cell, cx);
        } else {
            self.bench.extend(self.pieces.remove_entry(&player));
            cx.broadcast(&Left { player });
        }
    }
}

impl HasView for Room {
    type Group = ();
    type View = Scene;
    // A step should show in the next frame.
    const PERIOD: Duration = Duration::from_millis(16);

    fn group(&self, _: SessionId, _: &Client) {}

    fn view(&self, (): &()) -> Scene {
        Scene {
            width: WIDTH,
            height: HEIGHT,
            players: self.pieces.clone(),
            coins: self.coins.clone(),
            seconds_left: self.seconds_left,
        }
    }
}

impl Handle<Step> for Room {
    fn handle(&mut self, step: Step, cx: &mut Context<Self>) -> Option<Position> {
        let player = self.sessions.get(&cx.session()?)?.clone();
        let Piece { x, y, score, away } =
            self.walk(player, |cell| cell.next(step.direction), cx)?;
        Some(Position { x, y, score, away, at: At::turn(cx) })
    }
}

impl Handle<Look> for Room {
    fn handle(&mut self, _: Look, cx: &mut Context<Self>) -> Board {
        self.board(cx)
    }
}

impl HandleLater<Career> for Room {
    fn handle_later(&mut self, _: Career, asker: Asker<Career>, cx: &mut Context<Self>) {
        let player = cx.session().and_then(|session| self.sessions.get(&session));
        // The player's actor may be asleep in the object store. This ask wakes it.
        if player.is_none_or(|player| cx.try_ask(player, GetProfile {}, asker).is_err()) {
            cx.answer(asker, None);
        }
    }
}

impl HandleAnswer<GetProfile> for Room {
    type Then = Asker<Career>;

    fn handle_answer(
        &mut self,
        profile: Result<Profile, Failure>,
        asker: Asker<Career>,
        cx: &mut Context<Self>,
    ) {
        cx.answer(asker, profile.ok());
    }
}

impl Handle<Say> for Room {
    fn handle(&mut self, say: Say, cx: &mut Context<Self>) -> At {
        chat::relay(say, cx)
    }
}

impl Handle<Second> for Room {
    fn handle(&mut self, _: Second, cx: &mut Context<Self>) {
        self.seconds_left -= 1;
        let coin = (self.coins.len() < MOST_COINS).then(|| Cell::random(cx));
        let coin = coin.filter(|&cell| self.coins.insert(cell));
        cx.broadcast(&Tick { seconds_left: self.seconds_left, coin, at: At::turn(cx) });
        if self.seconds_left == 0 {
            self.finish(cx);
        }
    }
}

impl Handle<Payout> for Room {
    fn handle(&mut self, payout: Payout, cx: &mut Context<Self>) {
        cx.ask(&payout.to.clone(), payout.award.clone(), payout);
    }
}

impl HandleAnswer<Award> for Room {
    type Then = Payout;

    fn handle_answer(&mut self, paid: Result<(), Failure>, payout: Payout, cx: &mut Context<Self>) {
        if paid.is_err() {
            let pause = LONGEST_PAUSE.min(2 * payout.pause);
            cx.after(payout.pause, Payout { pause, ..payout });
        } else if self.pieces.remove(&payout.to).is_some() && self.pieces.is_empty() {
            cx.end();
        }
    }
}

impl Room {
    fn board(&self, cx: &Context<Self>) -> Board {
        Board {
            width: WIDTH,
            height: HEIGHT,
            players: self.pieces.clone(),
            coins: self.coins.clone(),
            seconds_left: self.seconds_left,
            at: At::turn(cx),
        }
    }

    /// Moves a player's piece, if it has one, and picks up the coin where it lands.
    fn walk(
        &mut self,
        player: Ref<Player>,
        to: impl Fn(Cell) -> Cell,
        cx: &mut Context<Self>,
    ) -> Option<Piece> {
        let piece = self.pieces.get_mut(&player)?;
        let cell = to(piece.cell());
        (piece.x, piece.y) = (cell.x, cell.y);
        piece.away = self.sessions.iter().all(|(id, it)| *it != player || self.away.contains(id));
        if !piece.away && self.coins.remove(&cell) {
            piece.score += 1;
            cx.broadcast(&Taken { coin: cell });
        }
        let Piece { x, y, score, away } = *piece;
        cx.broadcast_newest(player.key(), &Stepped { player: player.clone(), x, y, score, away });
        Some(*piece)
    }

    fn show_presence(&mut self, session: SessionId, cx: &mut Context<Self>) {
        if let Some(player) = self.sessions.get(&session) {
            self.walk(player.clone(), |cell| cell, cx);
        }
    }

    /// The room outlives its match until each award is confirmed, since nobody could repeat one that failed after its end.
    fn finish(&mut self, cx: &mut Context<Self>) {
        let scores: BTreeMap<_, _> =
            self.pieces.iter().map(|(player, piece)| (player.clone(), piece.score)).collect();
        let best = scores.values().copied().max();
        for (player, &coins) in &scores {
            let award = Award { coins, won: coins > 0 && Some(coins) == best };
            self.handle(Payout { to: player.clone(), award, pause: FIRST_PAUSE }, cx);
        }
        cx.broadcast(&Over { scores });
        // One player whose actor is halted must not keep the others in the match.
        self.sessions.clear();
        cx.sessions().iter().for_each(|it| cx.close(it.id, "the match is over"));
        match cx.sender() {
            Sender::Timer(clock) if !self.pieces.is_empty() => cx.cancel(clock),
            _ => cx.end(),
        }
    }
}

impl Piece {
    /// Where it stands.
    pub fn cell(self) -> Cell {
        Cell { x: self.x, y: self.y }
    }
}

impl Position {
    /// The piece that stepped.
    pub fn piece(&self) -> Piece {
        Piece { x: self.x, y: self.y, score: self.score, away: self.away }
    }
}

impl Cell {
    fn random(cx: &mut Context<Room>) -> Self {
        Self { x: cx.random().u8(..WIDTH), y: cx.random().u8(..HEIGHT) }
    }

    /// The neighbour in that direction, or this cell at the edge of the board.
    pub fn next(self, direction: Direction) -> Self {
        let Self { x, y } = self;
        match direction {
            Direction::Up => Self { x, y: y.saturating_sub(1) },
            Direction::Down => Self { x, y: (y + 1).min(HEIGHT - 1) },
            Direction::Left => Self { x: x.saturating_sub(1), y },
            Direction::Right => Self { x: (x + 1).min(WIDTH - 1), y },
        }
    }
}
