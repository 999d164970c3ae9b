// A program in C, which asks once, and gives each call bad arguments.
#define _POSIX_C_SOURCE 199309L  // NOLINT(bugprone-reserved-identifier)

#include <decant/decant.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static void check(bool holds, int line) {
    if (holds) return;
    fprintf(stderr, "plain.c:%d: the last error is: %s\n", line, decant_last_error());
    exit(1);
}

#define CHECK(condition) check(condition, __LINE__)
#define WORKS(call) CHECK((call) == DECANT_CODE_OK)
#define IS_REFUSED(call, words) CHECK((call) == DECANT_CODE_INVALID && strstr(decant_last_error(), words))

static DecantBody body(const char* bytes) { return (DecantBody){(const uint8_t*)bytes, strlen(bytes)}; }

int main(void) {
    const DecantText door = decant_text(strtok(getenv("DECANT_DOORS"), " ")), say = decant_text("say");
    const DecantBody hi = body("\x81\xa4text\xa2hi");
    DecantConfig config = {0};
    DecantClient client = 0;
    DecantChannel lobby = 0;
    const DecantEvent* events = NULL;
    size_t count = 0;

    CHECK(*decant_last_error() == 0 && decant_text(NULL).size == 0);
    IS_REFUSED(decant_connect(NULL, &client), "`config` is null");
    IS_REFUSED(decant_connect(&config, &client), "DECANT_INTERFACE_VERSION");
    config.version = DECANT_INTERFACE_VERSION;
    config.door_count = 1;
    IS_REFUSED(decant_connect(&config, &client), "`doors` is null");
    config.doors = &door;
    config.token = decant_text(getenv("DECANT_TOKEN"));
    config.authorities = decant_text(getenv("DECANT_AUTHORITIES"));
    IS_REFUSED(decant_connect(&config, NULL), "`client` is null");
    WORKS(decant_connect(&config, &client));

    IS_REFUSED(decant_join(client, decant_text("lobby/\xe9"), true, &lobby), "`actor` is not UTF-8");
    IS_REFUSED(decant_join(client, (DecantText){"lobby/c", (size_t)-1}, true, &lobby), "negative");
    IS_REFUSED(decant_join(client, decant_text("lobby/c"), true, NULL), "`channel` is null");
    WORKS(decant_join(client, decant_text("lobby/c"), true, &lobby));
    IS_REFUSED(decant_tell(client, lobby + 1, say, hi, NULL), "no open channel");
    IS_REFUSED(decant_tell(client, lobby, say, (DecantBody){NULL, 1}, NULL), "`body` is null");
    IS_REFUSED(decant_tell(client, lobby, say, body("{\"text\": \"hi\"}"), NULL), "not one MessagePack value");
    IS_REFUSED(decant_tell(client, lobby, say, body("\x81\xa4text"), NULL), "not one MessagePack value");
    IS_REFUSED(decant_set_token(client, (DecantText){NULL, 1}), "`token` is null");
    IS_REFUSED(decant_is_backlogged(client, lobby, NULL), "is null");
    IS_REFUSED(decant_poll(client, NULL, &count), "`events` is null");

    uint64_t seq = 0;
    int seen[DECANT_KIND_ENDED + 1] = {0};
    WORKS(decant_watch(client, lobby));
    WORKS(decant_ask(client, lobby, say, hi, &seq));
    for (int frame = 0; !seen[DECANT_KIND_ENDED]; ++frame, nanosleep(&(struct timespec){0, 4000000}, NULL)) {
        CHECK(frame < 30000);
        WORKS(decant_poll(client, &events, &count));
        for (const DecantEvent* event = events; event < events + count; ++event) {
            ++seen[event->kind];
            if (event->kind == DECANT_KIND_ANSWER)
                CHECK(event->channel == lobby && event->seq == seq && event->body.size > 0);
            if (event->kind == DECANT_KIND_STALE) CHECK(event->error.code == DECANT_CODE_UNKNOWN);
            if (event->kind == DECANT_KIND_CLOSED) CHECK(event->seq == 1 && event->error.code == DECANT_CODE_LEFT);
        }
        if (seen[DECANT_KIND_ANSWER] && seen[DECANT_KIND_STALE]) WORKS(decant_close(client));
    }
    CHECK(seen[DECANT_KIND_JOINED] == 1 && seen[DECANT_KIND_ANSWER] == 1 && seen[DECANT_KIND_CLOSED] == 1);

    IS_REFUSED(decant_leave(client, lobby), "no open channel");
    WORKS(decant_destroy(client));
    IS_REFUSED(decant_destroy(client), "destroyed");
    IS_REFUSED(decant_poll(client, &events, &count), "destroyed");
    IS_REFUSED(decant_watch(0, lobby), "no client");
    return 0;
}
