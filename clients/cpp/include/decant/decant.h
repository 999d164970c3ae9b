// The C interface of Decant's client. It is written from src/ffi.rs and src/types.rs. Don't edit it.
//
// No call waits for the network, calls back or unwinds. Any thread may make any call.
// A call that doesn't return DECANT_CODE_OK has done nothing, and decant_last_error() says why.
// The library copies what it is given.

#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// It rises whenever a type or a call of this interface changes.
#define DECANT_INTERFACE_VERSION 2

// What a failure has ended.
typedef enum DecantScope {
  // Only one message or call. It has changed nothing, unless it is an ask that fails as ended or expired.
  DECANT_SCOPE_MESSAGE,
  // The channel. What was not acknowledged never ran, unless the code is expired or halted.
  DECANT_SCOPE_CHANNEL,
  // The whole session. What was not acknowledged may have run.
  DECANT_SCOPE_SESSION,
} DecantScope;

// How a call has ended, or why something has failed.
typedef enum DecantCode {
  // Nothing has failed.
  DECANT_CODE_OK,
  // An argument is wrong, such as a null pointer, a text that isn't UTF-8 or a stale handle.
  DECANT_CODE_INVALID,
  // The library has a bug, or the system has refused it a thread. Destroy the client.
  DECANT_CODE_INTERNAL,
  // The client has too much that is not acknowledged. The same message may work later.
  DECANT_CODE_BACKLOG,
  // A body can't be read as its type.
  DECANT_CODE_MALFORMED,
  // Something is over a limit.
  DECANT_CODE_TOO_LARGE,
  // The game has no such kind, message or view, or the actor doesn't exist.
  DECANT_CODE_UNKNOWN,
  // The token is bad or doesn't cover the actor, or the actor has refused.
  DECANT_CODE_DENIED,
  // The handler has panicked.
  DECANT_CODE_PANICKED,
  // The actor or the handler is stopped until an operator looks at it.
  DECANT_CODE_HALTED,
  // The client has left the channel, or was closed.
  DECANT_CODE_LEFT,
  // The actor has ended, or has closed the channel.
  DECANT_CODE_ENDED,
  // The client has fallen too far behind with its pushes.
  DECANT_CODE_TOO_SLOW,
  // The actor no longer knows the channel, or never answered.
  DECANT_CODE_EXPIRED,
  // The session went on over another connection.
  DECANT_CODE_SUPERSEDED,
  // No door could be reached in time.
  DECANT_CODE_UNAVAILABLE,
  // The player is over one of its limits. The same request may work later.
  DECANT_CODE_LIMITED,
} DecantCode;

// What has happened. Each names the fields of `DecantEvent` that it sets. The others are zero.
typedef enum DecantKind {
  // The connection has changed, or a token was accepted: `status`.
  DECANT_KIND_STATUS,
  // The token expires soon, has expired, or was denied. Fetch another, and call `decant_set_token`.
  DECANT_KIND_TOKEN_WANTED,
  // A new token was refused, and the last one still counts: `error`.
  DECANT_KIND_RENEWAL_FAILED,
  // The actor has admitted the channel: `channel`.
  DECANT_KIND_JOINED,
  // A push or a broadcast: `channel`, `name`, `body`.
  DECANT_KIND_PUSH,
  // The answer to the ask numbered `seq`: `channel`, `seq`, `body`. Each ask gets one answer or one failure.
  DECANT_KIND_ANSWER,
  // The tell or ask numbered `seq` has failed: `channel`, `seq`, `error`.
  DECANT_KIND_FAILED,
  // A real-time actor went back to its last save. The messages after `seq` run again by themselves: `channel`, `seq`.
  DECANT_KIND_REWOUND,
  // The whole view: `channel`, `body`.
  DECANT_KIND_VIEW,
  // A patch to the last view: `channel`, `body`.
  DECANT_KIND_PATCH,
  // The actor can't make the view just now: `channel`, `error`.
  DECANT_KIND_STALE,
  // The messages up to `seq` are committed, and their tells' failures have come before: `channel`, `seq`.
  DECANT_KIND_ACKED,
  // The channel's last event. The messages up to `seq` have run: `channel`, `seq`, `error`.
  DECANT_KIND_CLOSED,
  // The client's last event: `error`.
  DECANT_KIND_ENDED,
  // Not all that was sent has run, so a close has failed. It comes just before the client's last event: `error`, and `seq` if one tell failed.
  DECANT_KIND_LOST,
} DecantKind;

// UTF-8, which needn't end in a zero. `data` may be null if `size` is 0.
typedef struct DecantText {
  // The first byte.
  const char *data;
  // The number of bytes.
  size_t size;
} DecantText;

// How to reach a cluster. Begin with all zeros.
typedef struct DecantConfig {
  // Set it to `DECANT_INTERFACE_VERSION`.
  uint32_t version;
  // Some `wss://` or `ws://` URLs. The cluster names more once one of them has answered.
  const struct DecantText *doors;
  // How many there are.
  size_t door_count;
  // The signed token.
  struct DecantText token;
  // The PEM of the only certificate authorities to trust. If it is empty, the system's are trusted.
  struct DecantText authorities;
  // How long the first connection may take, or 0 for 15 s. Later ones are tried for ever.
  uint32_t connect_timeout_ms;
  // Whether the game answers `DECANT_KIND_TOKEN_WANTED`.
  bool renews_tokens;
} DecantConfig;

// A client's handle. It is never 0, and never used again.
typedef uint64_t DecantClient;

// A channel's number within its client. It is never used again.
typedef uint32_t DecantChannel;

// One MessagePack value.
typedef struct DecantBody {
  // The first byte.
  const uint8_t *data;
  // The number of bytes.
  size_t size;
} DecantBody;

// A failure.
typedef struct DecantError {
  // Its kind.
  enum DecantCode code;
  // What it has ended.
  enum DecantScope scope;
  // Its cause, for a programmer.
  struct DecantText reason;
} DecantError;

// The state of a client's connection.
typedef struct DecantStatus {
  // The node that holds the connection. It is empty while there is none.
  struct DecantText node;
  // Planned changes of connection so far.
  uint64_t handovers;
  // Connections made because the last one was lost.
  uint64_t resumes;
  // New tokens that a door has accepted on an open connection.
  uint64_t renewals;
} DecantStatus;

// Something that has happened. Its `kind` says what the other fields mean.
typedef struct DecantEvent {
  enum DecantKind kind;
  DecantChannel channel;
  uint64_t seq;
  struct DecantText name;
  struct DecantBody body;
  struct DecantError error;
  struct DecantStatus status;
} DecantEvent;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// The text of a C string, which it points into. That of null is empty.
struct DecantText decant_text(const char *string);

// Why this thread's last failed call has failed. It is good until another of its calls fails, and is never null.
const char *decant_last_error(void);

// What had ended when that call failed. A message whose call fails was never sent.
enum DecantScope decant_last_scope(void);

// Makes a client, which begins to connect on a thread of its own. It can join actors at once.
enum DecantCode decant_connect(const struct DecantConfig *config, DecantClient *client);

// Fetches all that has happened since the last poll. Call it once a frame.
//
// The events, and all that they point to, are good until this client is polled again or destroyed.
enum DecantCode decant_poll(DecantClient client, const struct DecantEvent **events, size_t *count);

// Gives the address of a flag, which is good until the client is destroyed. While the flag is false, a poll would fetch nothing.
// Read it atomically. With cold caches, that takes far less time than a call.
enum DecantCode decant_news_flag(DecantClient client,
                                 const bool **flag);

// Opens a channel to an actor such as `room/7`. With `subscribe` it gets the broadcasts too. It can send at once.
enum DecantCode decant_join(DecantClient client,
                            struct DecantText actor,
                            bool subscribe,
                            DecantChannel *channel);

// Sends a message that needs no answer. It runs once, in its channel's order. `seq` gets its number, and may be null.
enum DecantCode decant_tell(DecantClient client,
                            DecantChannel channel,
                            struct DecantText name,
                            struct DecantBody body,
                            uint64_t *seq);

// Like `decant_tell`, for a message that gets an answer.
enum DecantCode decant_ask(DecantClient client,
                           DecantChannel channel,
                           struct DecantText name,
                           struct DecantBody body,
                           uint64_t *seq);

// Says whether so much is unacknowledged on this channel that a fast sender should hold back.
enum DecantCode decant_is_backlogged(DecantClient client,
                                     DecantChannel channel,
                                     bool *is_backlogged);

// Asks for the actor's whole view, and then for its patches.
// If a patch doesn't fit, call it again, and ignore patches until the whole view comes.
enum DecantCode decant_watch(DecantClient client, DecantChannel channel);

// Closes a channel once all that was sent on it has run. `DECANT_KIND_CLOSED` confirms it.
enum DecantCode decant_leave(DecantClient client, DecantChannel channel);

// Replaces the token, on the open connection and for later ones. It counts for the messages after it.
enum DecantCode decant_set_token(DecantClient client,
                                 struct DecantText token);

// Leaves every channel, and disconnects once all that was sent has run. Poll on until `DECANT_KIND_ENDED`.
// All has run unless `DECANT_KIND_LOST` comes first. It gives up after two minutes in which nothing was acknowledged.
enum DecantCode decant_close(DecantClient client);

// Stops the client's thread, and frees the client. What was not acknowledged may or may not run.
enum DecantCode decant_destroy(DecantClient client);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus
