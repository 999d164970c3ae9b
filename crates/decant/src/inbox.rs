//! Which messages an actor takes, and from whom.

use std::{any::TypeId, sync::Arc};

use bytes::Bytes;
use decant_data::shape::Shape;
use decant_wire::typed;

use crate::exposed::Exposed;
use crate::game::Kinds;
use crate::namesakes::{Listed, Taker};
use crate::shapes::{Role, Shapes};
use crate::state::State;
use crate::view::{HasView, Viewing};
use crate::{
    Actor, Address, Code, Context, Failure, HandleAnswer, HandleLater, HandleUndelivered, Message,
    Sender,
};

/// The messages that the actors of one kind take, filled in by [`Actor::register`].
///
/// A client can send only what is [`public`](Self::public), so it can't forge a timer, the result
/// of an effect or a message from another actor.
pub struct Inbox<A: Actor> {
    // An actor has a handful of messages, and comparing that many names is cheaper than hashing
    // one.
    handlers: Vec<Handler<A>>,
    answers: Vec<(&'static str, TypeId, RunAnswer<A>)>,
    pub(crate) shapes: Shapes,
    pub(crate) exposed: Exposed,
    returns: Vec<(&'static str, TypeId, RunUndelivered<A>)>,
    pub(crate) view: Option<Viewing<A>>,
    /// For Decant's own actors, the kinds that they write to.
    pub(crate) game: Kinds,
    /// It is empty until the game is complete.
    pub(crate) listed: Arc<Listed>,
    pub(crate) risky: decant_schema::RiskyStates,
}

struct Handler<A: Actor> {
    name: &'static str,
    id: TypeId,
    audience: Audience,
    run: Run<A>,
    check: fn(&[u8], Sender) -> Result<(), Failure>,
    respell: fn(&[u8]) -> Result<Bytes, typed::BodyError>,
    are_same: fn([&[u8]; 2]) -> bool,
    shape: fn() -> Shape,
}

/// Each audience includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Audience {
    Actors,
    Backends,
    Clients,
}

type Run<A> = fn(&mut State<A>, &[u8], bool, &mut Context<A>) -> Result<Option<Bytes>, Failure>;
type RunAnswer<A> =
    fn(&mut A, Result<&Bytes, &Failure>, &[u8], &mut Context<A>) -> Result<(), Failure>;
type RunUndelivered<A> =
    fn(&mut A, &[u8], &Address, &Failure, &mut Context<A>) -> Result<(), Failure>;

impl<A: Actor> Inbox<A> {
    /// Takes `M` from every client with a session, and from backends and actors.
    #[track_caller]
    pub fn public<M: Message>(&mut self) -> &mut Self
    where
        A: HandleLater<M>,
    {
        self.add::<M>(Audience::Clients)
    }

    /// Takes `M` from clients with a backend's token, and from actors.
    #[track_caller]
    pub fn backend<M: Message>(&mut self) -> &mut Self
    where
        A: HandleLater<M>,
    {
        self.add::<M>(Audience::Backends)
    }

    /// Takes `M` only from actors, and from this actor's timers and effects.
    #[track_caller]
    pub fn internal<M: Message>(&mut self) -> &mut Self
    where
        A: HandleLater<M>,
    {
        self.add::<M>(Audience::Actors)
    }

    /// Takes the answers to this actor's [asks](Context::ask) of `M`.
    #[track_caller]
    pub fn answer<M: Message>(&mut self) -> &mut Self
    where
        A: HandleAnswer<M>,
    {
        let is_new = self.answer_handler(M::NAME).is_err();
        assert!(is_new, "{} lists two answers to {:?}", A::KIND, M::NAME);
        self.answers.push((M::NAME, TypeId::of::<M>(), run_answer::<A, M>));
        self.shapes.add::<M::Reply>(Role::Answer, M::NAME);
        self.shapes.add::<A::Then>(Role::Then, M::NAME);
        self
    }

    /// Takes back this actor's [tells](Context::tell) of `M` that didn't run at their receivers,
    /// and its [effects](Context::effect) of `M` whose results can't be delivered.
    #[track_caller]
    pub fn undelivered<M: Message>(&mut self) -> &mut Self
    where
        A: HandleUndelivered<M>,
    {
        let is_new = self.returns.iter().all(|(name, ..)| *name != M::NAME);
        assert!(is_new, "{} lists two handlers for an undelivered {:?}", A::KIND, M::NAME);
        self.shapes.add::<M>(Role::Undelivered, M::NAME);
        self.returns.push((M::NAME, TypeId::of::<M>(), run_undelivered::<A, M>));
        self
    }

    /// Lets clients mirror this actor's [view](HasView).
    pub fn view(&mut self) -> &mut Self
    where
        A: HasView,
    {
        self.view = Some(Viewing::new());
        self.exposed.set_view::<A::View>();
        self
    }

    /// Says that this actor [pushes](Context::push) or broadcasts `M`, so that its clients' generated types have it.
    #[track_caller]
    pub fn pushes<M: Message>(&mut self) -> &mut Self {
        assert!(self.exposed.add_push::<M>(), "{} lists two pushes named {:?}", A::KIND, M::NAME);
        self
    }

    #[track_caller]
    fn add<M: Message>(&mut self, audience: Audience) -> &mut Self
    where
        A: HandleLater<M>,
    {
        assert!(!self.takes(M::NAME), "{} lists two messages named {:?}", A::KIND, M::NAME);
        let check = |body: &[u8], from: Sender| read::<M>(body, from).map(drop);
        let id = TypeId::of::<M>();
        self.handlers.push(Handler {
            name: M::NAME,
            id,
            audience,
            run: run::<A, M>,
            check,
            respell: typed::respell::<M>,
            shape: Shape::of::<M>,
            are_same: |bodies| {
                let read =
                    |body| decant_data::codec::load::<M>(&typed::respell::<M>(body).ok()?).ok();
                matches!(bodies.map(read), [Some(one), Some(other)] if one.same(&other))
            },
        });
        self.shapes.add::<M>(Role::Message, M::NAME);
        self.shapes.add::<M::Reply>(Role::Reply, M::NAME);
        if audience > Audience::Actors {
            self.exposed.add_message::<M>(audience == Audience::Clients);
        }
        self
    }

    /// Takes the answers to [asks](Context::ask_untyped) whose types the actor doesn't know.
    pub(crate) fn untyped_answer(&mut self, name: &'static str, run: RunAnswer<A>) {
        self.answers.push((name, TypeId::of::<()>(), run));
    }

    pub(crate) fn of_kind(game: Kinds) -> Self {
        let (handlers, answers, returns, shapes, exposed, listed, risky) = Default::default();
        let mut inbox =
            Self { handlers, answers, returns, shapes, exposed, view: None, game, listed, risky };
        A::register(&mut inbox);
        if let crate::Create::OnlyBy(names) = A::CREATE
            && let Some(name) = names.iter().find(|name| !inbox.takes(name))
        {
            panic!("{name:?} is to create a {}, so list it in its `Actor::register`", A::KIND);
        }
        inbox
    }

    pub(crate) fn takes(&self, name: &str) -> bool {
        self.handlers.iter().any(|handler| handler.name == name)
    }

    /// The name and the type of each message that it takes.
    pub(crate) fn types(&self) -> impl Iterator<Item = (&'static str, TypeId)> {
        self.handlers.iter().map(|handler| (handler.name, handler.id))
    }

    /// Adds each message that it takes, or takes back.
    pub(crate) fn list_types(&self, listed: &mut Listed) {
        self.types().for_each(|(name, id)| listed.add(Taker::Kind(A::KIND), name, id));
        self.returns.iter().for_each(|&(name, id, _)| listed.add(Taker::Sender(A::KIND), name, id));
    }

    pub(crate) fn takes_answer<M: Message>(&self) -> bool {
        self.answers.iter().any(|(_, id, _)| *id == TypeId::of::<M>())
    }

    pub(crate) fn handler(&self, name: &str, from: Sender) -> Result<Run<A>, Failure> {
        self.find(name, from).map(|handler| handler.run)
    }

    /// Fails as the message's turn would before its handler runs.
    pub(crate) fn check(&self, (name, body): (&str, &[u8]), from: Sender) -> Result<(), Failure> {
        (self.find(name, from)?.check)(body, from)
    }

    /// Turns the body that a backend has written into the one that a letter would have.
    pub(crate) fn respell(
        &self,
        (name, body): (&str, &[u8]),
        from: Sender,
    ) -> Result<Bytes, Failure> {
        (self.find(name, from)?.respell)(body)
            .map_err(|why| Role::Message.malformed(name, &why.to_string()))
    }

    /// Whether two bodies of this message have one value, however they are spelled.
    pub(crate) fn are_same(&self, name: &str, bodies: [&[u8]; 2]) -> bool {
        self.handlers.iter().any(|handler| handler.name == name && (handler.are_same)(bodies))
    }

    pub(crate) fn shape_of(&self, name: &str) -> Option<Shape> {
        self.handlers.iter().find(|handler| handler.name == name).map(|handler| (handler.shape)())
    }

    fn find(&self, name: &str, from: Sender) -> Result<&Handler<A>, Failure> {
        let needed = match from {
            Sender::Session(_, client) if client.backend => Audience::Backends,
            Sender::Session(..) => Audience::Clients,
            Sender::Actor(_) | Sender::Timer(_) | Sender::Effect(_) => Audience::Actors,
        };
        match self.handlers.iter().find(|handler| handler.name == name) {
            Some(handler) if handler.audience >= needed => Ok(handler),
            Some(_) => Err(Failure::new(
                Code::Denied,
                format!("a {} doesn't take {name:?} from this client", A::KIND),
            )),
            None => Err(Failure::new(
                Code::Unknown,
                format!("a {} has no message named \"{name:.64}\"", A::KIND),
            )),
        }
    }

    pub(crate) fn answer_handler(&self, name: &str) -> Result<RunAnswer<A>, Failure> {
        let found = self.answers.iter().find(|(asked, ..)| *asked == name);
        found.map(|(.., run)| *run).ok_or_else(|| {
            Failure::new(Code::Unknown, format!("a {} takes no answer to {name:?}", A::KIND))
        })
    }

    /// The handler for the message of this name that was sent to `taker`. If that no longer lists it, the
    /// name must have been unique in the build that sent it.
    pub(crate) fn undelivered_handler(
        &self,
        taker: Taker,
        name: &str,
        had_namesake: bool,
    ) -> Result<RunUndelivered<A>, Failure> {
        let sent = self.listed.get(taker, name);
        let (code, advice) = match self.returns.iter().find(|(told, ..)| *told == name) {
            Some(&(_, id, run)) if sent.map_or(!had_namesake, |it| it == id) => return Ok(run),
            Some(_) if sent.is_none() => (
                Code::Denied,
                "several types had that name, and its receiver lists none; discard it, or retry it once that does",
            ),
            Some(_) => (
                Code::Denied,
                "its `inbox.undelivered` is for another type; discard it, or retry it once that is for this one",
            ),
            None => (Code::Unknown, "list it with `inbox.undelivered`"),
        };
        Err(Failure::new(code, format!("a {} doesn't take {name:?} back; {advice}", A::KIND)))
    }
}

fn read<M: Message>(body: &[u8], from: Sender) -> Result<M, Failure> {
    match from {
        // A client may be ahead of the game, and nothing can keep its message until the game is.
        Sender::Session(..) => typed::decode_from_client(body).map_err(|why| {
            let code = if why.is_too_large() { Code::TooLarge } else { Code::Malformed };
            Failure { code, ..Role::Message.malformed(M::NAME, &why.to_string()) }
        }),
        _ => Role::Message.read(M::NAME, body),
    }
}

fn run<A: HandleLater<M>, M: Message>(
    state: &mut State<A>,
    body: &[u8],
    ask: bool,
    cx: &mut Context<A>,
) -> Result<Option<Bytes>, Failure> {
    // The body is decoded before the actor starts, because returning an error promises that the
    // state is unchanged.
    let message = read::<M>(body, cx.sender())?;
    let actor = state.start(cx);
    let asker = cx.begin_ask(ask);
    actor.handle_later(message, asker, cx);
    Ok(cx.finish_ask(<A as HandleLater<M>>::PATIENCE))
}

fn run_answer<A: HandleAnswer<M>, M: Message>(
    actor: &mut A,
    answer: Result<&Bytes, &Failure>,
    then: &[u8],
    cx: &mut Context<A>,
) -> Result<(), Failure> {
    let then = Role::Then.read(M::NAME, then)?;
    // The ask has run. To hand the actor a failure in place of its answer would say that it hasn't.
    let answer = match answer {
        Ok(body) => Ok(Role::Answer.read(M::NAME, body)?),
        Err(why) => Err(why.clone()),
    };
    actor.handle_answer(answer, then, cx);
    Ok(())
}

fn run_undelivered<A: HandleUndelivered<M>, M: Message>(
    actor: &mut A,
    body: &[u8],
    to: &Address,
    why: &Failure,
    cx: &mut Context<A>,
) -> Result<(), Failure> {
    let message = Role::Undelivered.read(M::NAME, body)?;
    actor.on_undelivered(message, to, why, cx);
    Ok(())
}
