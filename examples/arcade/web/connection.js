// One plain WebSocket, with no library and no logic for moves. See docs/client-protocol.md.

export class Connection {
  #socket;
  #channel = 0;
  #sent = 0;
  #received = 0;
  #asks = new Map();

  /** `on` hears `open`, `node`, `delivery`, `push`, `closed` (the channel) and `broken`. */
  constructor(url, token, on) {
    let reason = "The connection broke";
    this.#socket = new WebSocket(url);
    this.#socket.onopen = () => {
      this.#send({ type: "hello", token });
      on.open();
    };
    this.#socket.onclose = () => on.broken(reason);
    this.#socket.onmessage = (event) => {
      const frame = JSON.parse(event.data);
      if (frame.type === "welcome" || frame.type === "moved") on.node(frame.node);
      if (frame.type === "error") reason = frame.reason;
      if (frame.channel !== this.#channel) return;
      if ("seq" in frame) {
        // A `skip` stands for positions that newer ones have replaced.
        if (frame.type !== "skip") on.delivery({ inOrder: frame.seq === this.#received + 1 });
        this.#received = frame.seq;
      }
      if (frame.type === "push") on.push(frame.name, frame.body);
      if (frame.type === "answer") this.#asks.get(frame.to)?.(frame.body);
      if (frame.type === "closed") on.closed(frame);
      this.#asks.delete(frame.to);
    };
  }

  /** Opens the channel that later messages go to. */
  join(actor) {
    this.#sent = this.#received = 0;
    this.#asks.clear();
    this.#send({ type: "join", channel: ++this.#channel, actor });
  }

  ask(name, body, onAnswer) {
    if (this.#send({ type: "ask", channel: this.#channel, name, body })) {
      this.#asks.set(++this.#sent, onAnswer);
    }
  }

  #send(frame) {
    const isOpen = this.#socket.readyState === WebSocket.OPEN;
    if (isOpen) this.#socket.send(JSON.stringify(frame));
    return isOpen;
  }
}
