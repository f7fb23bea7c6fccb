// kafkajs_producer.js BROKERS TOPIC      KafkaJS with default settings. Until its input is closed, it sends 20 keyed numbers
// with each call, and prints those of every call that succeeds.
const { Kafka, logLevel } = require('kafkajs');

const [brokers, topic] = process.argv.slice(2);
let isOver = false;
process.stdin.on('end', () => (isOver = true)).resume();

async function main() {
  const producer = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING }).producer();
  await producer.connect();
  for (let first = 0; !isOver; first += 20) {
    const numbers = Array.from({ length: 20 }, (_, index) => String(first + index));
    const messages = numbers.map((number) => ({ key: number, value: number }));
    await producer.send({ topic, messages }).then(() => console.log(numbers.join(' ')), console.error);
    await new Promise((resolve) => setTimeout(resolve, 50));
  }
  await producer.disconnect();
}

main();
