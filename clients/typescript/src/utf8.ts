// Turns UTF-8 into strings. A call of `TextDecoder` costs more than a short text does by hand.

const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
const { fromCharCode } = String;

/** From this many bytes on, `TextDecoder` is the quicker. */
const LONG_BYTES = 40;

/** A list of each shorter length, to gather a text's characters in. */
const codes = Array.from({ length: LONG_BYTES }, (_, length) => Array.from({ length }, () => 0));

/** Recent keys of maps, all ASCII, by their hashes. */
const names = Array.from({ length: 4096 }, () => "");

export function decodeText(bytes: Uint8Array, start: number, end: number): string {
  if (end - start < LONG_BYTES) {
    const text = codes[end - start]!;
    let all = 0;
    for (let at = start; at < end; at++) all |= text[at - start] = bytes[at]!;
    if (all < 0x80) return fromCharCode(...text);
  }
  return decoder.decode(bytes.subarray(start, end));
}

/** The same for a text that is likely to come again. An engine finds a property sooner by a string that it knows. */
export function decodeName(bytes: Uint8Array, start: number, end: number): string {
  const length = end - start;
  let hash = length;
  for (let at = start; at < end; at++) hash = (hash * 31 + bytes[at]!) & 4095;
  const known = names[hash]!;
  if (known.length === length) {
    let same = 0;
    while (same < length && known.charCodeAt(same) === bytes[start + same]) same++;
    if (same === length) return known;
  }
  const name = decodeText(bytes, start, end);
  if (name.length === length) names[hash] = name;
  return name;
}
