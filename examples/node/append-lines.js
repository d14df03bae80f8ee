// Creates a segment, appends each line of standard input exactly once, and prints its offset when it is durable.
import { randomBytes } from 'node:crypto';
import crc32c from 'crc-32/crc32c.js';
import { checkReply, Cluster } from './cluster.js';

const computeCrc32c = (bytes) => crc32c.buf(bytes) >>> 0;
const generateFixed64 = () => randomBytes(8).readBigUInt64BE().toString();

async function createSegment(cluster, containerId, name) {
  const creationToken = generateFixed64();
  const createRequest = (expectedVersion) => ({ name, creationToken, expectedVersion });
  return (await cluster.callVersioned(containerId, 'createSegment', createRequest)).segment;
}

async function openWriter(cluster, containerId, segmentId) {
  const writer = { segmentId, writerIdHigh: generateFixed64(), writerIdLow: generateFixed64() };
  const openToken = generateFixed64();
  const createRequest = (expectedVersion) => ({ writers: [{ ...writer, expectedVersion }], openToken });
  const reply = await cluster.callVersioned(containerId, 'openWriter', createRequest, ({ replies }) => replies[0]);
  return { ...writer, generation: reply.generation };
}

/**
 * Every attempt has the same generation and sequence, so any owner applies the append at most once.
 * For throughput, keep one stream open and send up to 4,096 appends before their replies arrive.
 */
function appendPayload(cluster, containerId, writer, sequence, payload) {
  const header = {
    ...writer,
    requestId: sequence,
    sequence,
    acknowledgedSequence: sequence - 1,
    length: payload.length,
    crc32c: computeCrc32c(payload),
  };
  return cluster.callOwner(containerId, (stub, metadata, options) => {
    const call = stub.append(metadata, options);
    const reply = new Promise((resolve, reject) => {
      call.on('data', ({ replies }) => replies.forEach(resolve));
      call.on('error', reject);
      call.on('end', () => resolve({ error: { reason: 'OUTCOME_UNKNOWN', message: 'stream ended without a reply' } }));
    });
    call.write({ appends: [header], payload });
    return { call, result: reply.then(checkReply) };
  });
}

/** Latin-1 maps each byte to one character, so every byte is preserved, whatever the input's encoding. */
async function* readLines(input) {
  let remainder = '';
  for await (const text of input.setEncoding('latin1')) {
    const lines = text.split('\n');
    lines[0] = remainder + lines[0];
    remainder = lines.pop();
    yield* lines;
  }
  if (remainder) yield remainder;
}

const [addresses, name] = process.argv.slice(2);
if (!name) {
  console.error('usage: node append-lines.js HOST:PORT[,HOST:PORT...] SEGMENT');
  process.exit(2);
}
const cluster = new Cluster(addresses.split(','));
try {
  await cluster.connect();
  const containerId = computeCrc32c(Buffer.from(name)) % cluster.containerCount;
  const { segmentId } = await createSegment(cluster, containerId, name);
  const writer = await openWriter(cluster, containerId, segmentId);
  let sequence = 0;
  for await (const line of readLines(process.stdin)) {
    const { offset } = await appendPayload(cluster, containerId, writer, ++sequence, Buffer.from(`${line}\n`, 'latin1'));
    console.log(offset);
  }
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
} finally {
  cluster.close();
  process.stdin.destroy();
}
