// Writes every retained byte of a segment to standard output, and verifies the checksum of each response.
import { once } from 'node:events';
import crc32c from 'crc-32/crc32c.js';
import { checkReply, Cluster } from './cluster.js';

const RANGE_BYTES = 4n << 20n;

function verifyChecksum(response) {
  const fields = Buffer.alloc(16);
  fields.writeBigInt64LE(BigInt(response.offset), 0);
  fields.writeBigInt64LE(BigInt(response.endOffset), 8);
  // A node of version 0.2 or earlier sends no checksum.
  if (response.crc32c != null && response.crc32c !== crc32c.buf(response.data, crc32c.buf(fields)) >>> 0) {
    checkReply({ error: { reason: 'OUTCOME_UNKNOWN', message: `the response at offset ${response.offset} is corrupted` } });
  }
}

async function collectRange(call) {
  const parts = [];
  for await (const response of call) {
    verifyChecksum(checkReply(response));
    parts.push(response.data);
  }
  return Buffer.concat(parts);
}

/** A failed attempt is repeated for the whole range. */
function readRange(cluster, containerId, request) {
  return cluster.callOwner(containerId, (stub, metadata, options) => {
    const call = stub.read(request, metadata, options);
    return { call, result: collectRange(call) };
  });
}

const [addresses, name] = process.argv.slice(2);
if (!name) {
  console.error('usage: node read-segment.js HOST:PORT[,HOST:PORT...] SEGMENT');
  process.exit(2);
}
const cluster = new Cluster(addresses.split(','));
try {
  await cluster.connect();
  const containerId = (crc32c.buf(Buffer.from(name)) >>> 0) % cluster.containerCount;
  const { segment } = await cluster.callVersioned(containerId, 'getSegmentInfo', () => ({ name }));
  for (let offset = BigInt(segment.startOffset); offset < BigInt(segment.length); ) {
    const request = { segmentId: segment.segmentId, offset: `${offset}`, maxLength: `${RANGE_BYTES}` };
    const data = await readRange(cluster, containerId, request);
    offset += BigInt(data.length);
    if (!process.stdout.write(data)) await once(process.stdout, 'drain');
  }
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
} finally {
  cluster.close();
}
