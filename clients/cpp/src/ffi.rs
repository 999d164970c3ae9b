//! The calls of the C interface. All of the library's `unsafe` is here.
//!
//! Each pointer that the caller gives must be null, or point to as much as its type and its size say.
#![allow(clippy::missing_safety_doc, reason = "all calls have the one rule above")]

use std::{
    ffi::{CStr, c_char},
    ptr::NonNull,
    time::Duration,
};

use decant_client::Config;
use decant_wire::Channel;

use crate::{
    clients,
    error::{self, Error, Result, guard},
    types::{
        DECANT_INTERFACE_VERSION, DecantBody, DecantChannel, DecantClient, DecantCode,
        DecantConfig, DecantEvent, DecantScope, DecantText,
    },
};

// SAFETY: an event only points into the `Events` that hold it, and is never changed.
unsafe impl Send for DecantEvent {}

/// The text of a C string, which it points into. That of null is empty.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn decant_text(string: *const c_char) -> DecantText {
    let size = if string.is_null() { 0 } else { unsafe { CStr::from_ptr(string) }.count_bytes() };
    DecantText { data: string, size }
}

/// Why this thread's last failed call has failed. It is good until another of its calls fails, and is never null.
#[unsafe(no_mangle)]
pub extern "C" fn decant_last_error() -> *const c_char {
    error::last()
}

/// What had ended when that call failed. A message whose call fails was never sent.
#[unsafe(no_mangle)]
pub extern "C" fn decant_last_scope() -> DecantScope {
    error::last_scope()
}

/// Makes a client, which begins to connect on a thread of its own. It can join actors at once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn decant_connect(
    config: *const DecantConfig,
    client: *mut DecantClient,
) -> DecantCode {
    guard(|| {
        let (given, client) = (pointer(config, "config")?, pointer(client, "client")?);
        // Another version's struct may be shorter, so its first field is read alone.
        let version = unsafe { given.cast::<u32>().read() };
        if version != DECANT_INTERFACE_VERSION {
            return Err(Error::invalid(format!(
                "`config.version` is {version}, and this library's DECANT_INTERFACE_VERSION is {DECANT_INTERFACE_VERSION}"
            )));
        }
        let given = unsafe { given.read() };
        let doors = unsafe { slice(given.doors, given.door_count, "doors") }?;
        let doors = doors.iter().map(|door| unsafe { text(*door, "doors") }.map(str::trim));
        let token = unsafe { text(given.token, "token") }?.trim();
        let mut config = Config::new(doors.collect::<Result<Vec<_>>>()?, token);
        if given.authorities.size > 0 {
            let pem = unsafe { text(given.authorities, "authorities") }?;
            config = config.trust(pem.trim_start_matches('\u{feff}'))?;
        }
        if given.connect_timeout_ms > 0 {
            config.connect_timeout = Duration::from_millis(given.connect_timeout_ms.into());
        }
        unsafe { client.write(clients::create(config, given.renews_tokens)?) };
        Ok(())
    })
}

/// Fetches all that has happened since the last poll. Call it once a frame.
///
/// The events, and all that they point to, are good until this client is polled again or destroyed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn decant_poll(
    client: DecantClient,
    events: *mut *const DecantEvent,
    count: *mut usize,
) -> DecantCode {
    guard(|| {
        let (events, count) = (pointer(events, "events")?, pointer(count, "count")?);
        unsafe { count.write(0) };
        clients::with(client, |client| {
            client.events.poll(&mut client.polled);
            unsafe { events.write(client.events.shown.as_ptr()) };
            unsafe { count.write(client.events.shown.len()) };
            Ok(())
        })
    })
}

/// Gives the address of a flag, which is good until the client is destroyed. While the flag is false, a poll would fetch nothing.
/// Read it atomically. With cold caches, that takes far less time than a call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn decant_news_flag(
    client: DecantClient,
    flag: *mut *const bool,
) -> DecantCode {
    guard(|| {
        let flag = pointer(flag, "flag")?;
        let address = clients::with(client, |client| Ok(client.polled.has_news().as_ptr()))?;
        unsafe { flag.write(address) };
        Ok(())
    })
}

/// Opens a channel to an actor such as `room/7`. With `subscribe` it gets the broadcasts too. It can send at once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn decant_join(
    client: DecantClient,
    actor: DecantText,
    subscribe: bool,
    channel: *mut DecantChannel,
) -> DecantCode {
    guard(|| {
        let channel = pointer(channel, "channel")?;
        let actor = unsafe { text(actor, "actor") }?.parse().map_err(Error::invalid)?;
        let opened = clients::with(client, |client| Ok(client.polled.join(actor, subscribe)?))?;
        unsafe { channel.write(opened.0) };
        Ok(())
    })
}

/// Sends a message that needs no answer. It runs once, in its channel's order. `seq` gets its number, and may be null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn decant_tell(
    client: DecantClient,
    channel: DecantChannel,
    name: DecantText,
    body: DecantBody,
    seq: *mut u64,
) -> DecantCode {
    unsafe { send((client, channel), name, body, false, seq) }
}

/// Like `decant_tell`, for a message that gets an answer.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn decant_ask(
    client: DecantClient,
    channel: DecantChannel,
    name: DecantText,
    body: DecantBody,
    seq: *mut u64,
) -> DecantCode {
    unsafe { send((client, channel), name, body, true, seq) }
}

/// Says whether so much is unacknowledged on this channel that a fast sender should hold back.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn decant_is_backlogged(
    client: DecantClient,
    channel: DecantChannel,
    is_backlogged: *mut bool,
) -> DecantCode {
    guard(|| {
        let answer = pointer(is_backlogged, "is_backlogged")?;
        let is =
            clients::with(client, |client| Ok(client.polled.is_backlogged(Channel(channel))?))?;
        unsafe { answer.write(is) };
        Ok(())
    })
}

/// Asks for the actor's whole view, and then for its patches.
/// If a patch doesn't fit, call it again, and ignore patches until the whole view comes.
#[unsafe(no_mangle)]
pub extern "C" fn decant_watch(client: DecantClient, channel: DecantChannel) -> DecantCode {
    guard(|| clients::with(client, |client| Ok(client.polled.watch(Channel(channel))?)))
}

/// Closes a channel once all that was sent on it has run. `DECANT_KIND_CLOSED` confirms it.
#[unsafe(no_mangle)]
pub extern "C" fn decant_leave(client: DecantClient, channel: DecantChannel) -> DecantCode {
    guard(|| clients::with(client, |client| Ok(client.polled.leave(Channel(channel))?)))
}

/// Replaces the token, on the open connection and for later ones. It counts for the messages after it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn decant_set_token(client: DecantClient, token: DecantText) -> DecantCode {
    guard(|| {
        let token = unsafe { text(token, "token") }?.trim();
        clients::with(client, |client| {
            client.polled.set_token(token.into());
            Ok(())
        })
    })
}

/// Leaves every channel, and disconnects once all that was sent has run. Poll on until `DECANT_KIND_ENDED`.
/// All has run unless `DECANT_KIND_LOST` comes first. It gives up after two minutes in which nothing was acknowledged.
#[unsafe(no_mangle)]
pub extern "C" fn decant_close(client: DecantClient) -> DecantCode {
    guard(|| {
        clients::with(client, |client| {
            client.polled.close();
            Ok(())
        })
    })
}

/// Stops the client's thread, and frees the client. What was not acknowledged may or may not run.
#[unsafe(no_mangle)]
pub extern "C" fn decant_destroy(client: DecantClient) -> DecantCode {
    guard(|| clients::destroy(client))
}

unsafe fn send(
    (client, channel): (DecantClient, DecantChannel),
    name: DecantText,
    body: DecantBody,
    ask: bool,
    seq: *mut u64,
) -> DecantCode {
    guard(|| {
        let (name, body) = unsafe { (text(name, "name")?, slice(body.data, body.size, "body")?) };
        let message = clients::message(name, body)?;
        let sent =
            clients::with(client, |it| Ok(it.polled.send(Channel(channel), message, ask)?))?;
        if !seq.is_null() {
            unsafe { seq.write_unaligned(sent) };
        }
        Ok(())
    })
}

fn pointer<T>(pointer: *const T, name: &str) -> Result<NonNull<T>> {
    if !pointer.is_aligned() {
        return Err(Error::invalid(format!("`{name}` is not aligned")));
    }
    NonNull::new(pointer.cast_mut()).ok_or_else(|| Error::invalid(format!("`{name}` is null")))
}

unsafe fn slice<'a, T>(data: *const T, count: usize, name: &str) -> Result<&'a [T]> {
    if count == 0 {
        return Ok(&[]);
    } else if count > isize::MAX as usize / size_of::<T>() {
        return Err(Error::invalid(format!("the size of `{name}` is negative")));
    }
    Ok(unsafe { std::slice::from_raw_parts(pointer(data, name)?.as_ptr(), count) })
}

unsafe fn text<'a>(text: DecantText, name: &str) -> Result<&'a str> {
    let bytes = unsafe { slice(text.data.cast::<u8>(), text.size, name) }?;
    str::from_utf8(bytes).map_err(|why| Error::invalid(format!("`{name}` is not UTF-8: {why}")))
}
