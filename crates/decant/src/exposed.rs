//! The types of one kind that its clients see.

use decant_data::shape::{Builder, Format};
use decant_schema::clients::Kind;

use crate::{Data, Message};

type Describe = fn(&mut Builder) -> Format;

#[derive(Default)]
pub(crate) struct Exposed {
    messages: Vec<Taken>,
    pushes: Vec<(&'static str, Describe)>,
    view: Option<Describe>,
}

struct Taken {
    name: &'static str,
    body: Describe,
    reply: Describe,
    is_public: bool,
}

impl Exposed {
    pub(crate) fn add_message<M: Message>(&mut self, is_public: bool) {
        let (body, reply) = (Builder::of::<M>, Builder::of::<M::Reply>);
        self.messages.push(Taken { name: M::NAME, body, reply, is_public });
    }

    /// Returns whether its name is new.
    pub(crate) fn add_push<M: Message>(&mut self) -> bool {
        let is_new = self.pushes.iter().all(|(name, _)| *name != M::NAME);
        self.pushes.push((M::NAME, Builder::of::<M>));
        is_new
    }

    pub(crate) fn set_view<V: Data>(&mut self) {
        self.view = Some(Builder::of::<V>);
    }

    /// Players can read a client's code, so theirs doesn't even name what only a `backend` may send.
    pub(crate) fn describe(
        &self,
        name: &'static str,
        backend: bool,
        builder: &mut Builder,
    ) -> Kind {
        let messages = self.messages.iter().filter(|it| it.is_public || backend);
        Kind {
            name,
            messages: messages
                .map(|it| (it.name, (it.body)(builder), (it.reply)(builder)))
                .collect(),
            pushes: self.pushes.iter().map(|(name, body)| (*name, body(builder))).collect(),
            view: self.view.map(|view| view(builder)),
        }
    }
}
