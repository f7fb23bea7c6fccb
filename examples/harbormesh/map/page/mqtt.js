// As much of MQTT 3.1.1 as it takes to listen at QoS 0, so that the example needs no library. An application would use MQTT.js.

const [CONNECT, CONNACK, PUBLISH, SUBSCRIBE, SUBACK, PINGREQ] = [0x10, 0x20, 0x30, 0x82, 0x90, 0xc0];
const [PROTOCOL_LEVEL, CLEAN_SESSION, KEEP_ALIVE_SECONDS] = [4, 2, 10];

const text = (bytes) => new TextDecoder().decode(bytes);
const field = (string) => ((bytes) => [bytes.length >> 8, bytes.length & 255, ...bytes])(new TextEncoder().encode(string));
const varint = (number) => (number < 128 ? [number] : [(number & 127) | 128, ...varint(number >> 7)]);
const packet = (first, ...body) => Uint8Array.from([first, ...varint(body.length), ...body]);

/** The first packet's type and body, and the bytes after it, once it is whole. A WebSocket's message may end anywhere. */
function split(bytes) {
  for (let at = 1, length = 0; at < bytes.length; at++) {
    length += (bytes[at] & 127) << (7 * (at - 1));
    if (bytes[at] < 128) {
      const end = at + 1 + length;
      return end <= bytes.length ? [bytes[0] & 0xf0, bytes.subarray(at + 1, end), bytes.subarray(end)] : null;
    }
  }
  return null;
}

/** Calls `onMessage(name, payload)` for as long as the page lives. `onState` gets a problem, or `null` once it has subscribed. */
export function listen(url, filter, onMessage, onState) {
  const socket = Object.assign(new WebSocket(url, "mqtt"), { binaryType: "arraybuffer" });
  let [unread, isHeard] = [new Uint8Array(), true];

  // A broker that has died in silence closes nothing, so only an unanswered ping shows it.
  const pings = setInterval(() => {
    if (!isHeard) return retry("the broker is silent");
    isHeard = false;
    if (socket.readyState === WebSocket.OPEN) socket.send(packet(PINGREQ));
  }, KEEP_ALIVE_SECONDS * 1000);

  function retry(problem) {
    clearInterval(pings);
    socket.onclose = socket.onmessage = null;
    socket.close();
    onState(problem);
    setTimeout(() => listen(url, filter, onMessage, onState), 1000);
  }

  socket.onopen = () => socket.send(packet(CONNECT, ...field("MQTT"), PROTOCOL_LEVEL, CLEAN_SESSION, 0, KEEP_ALIVE_SECONDS, ...field("")));
  socket.onclose = () => retry(`${url} cannot be reached, or does not list ${location.origin} in mqtt_origins`);
  socket.onmessage = ({ data }) => {
    [unread, isHeard] = [Uint8Array.from([...unread, ...new Uint8Array(data)]), true];
    for (let whole; (whole = split(unread)); ) {
      const [type, body, rest] = whole;
      unread = rest;
      if (type === CONNACK) {
        if (body[1] !== 0) return retry(`the broker has refused the connection with code ${body[1]}`);
        socket.send(packet(SUBSCRIBE, 0, 1, ...field(filter), 0));
      } else if (type === SUBACK) {
        if (body[2] !== 0) return retry(`the broker has refused the filter ${filter}`);
        onState(null);
      } else if (type === PUBLISH) {
        const nameEnd = 2 + (body[0] << 8) + body[1];
        onMessage(text(body.subarray(2, nameEnd)), text(body.subarray(nameEnd)));
      }
    }
  };
}
