// Routing and retries, as docs/api.md describes them. Plaintext only.
import { EventEmitter, once } from 'node:events';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import grpc from '@grpc/grpc-js';
import protoLoader from '@grpc/proto-loader';

const WATCH_TIMEOUT_MILLIS = 1250;
const REQUEST_TIMEOUT_MILLIS = 120_000;
const BACKOFF_MILLIS = 100;
const CHANNEL_OPTIONS = { 'grpc.max_receive_message_length': 17 << 20, 'grpc.max_reconnect_backoff_ms': 1000 };
const RETRYABLE_REASONS = ['NOT_OWNER', 'CONTAINER_UNAVAILABLE', 'OVERLOADED', 'OUTCOME_UNKNOWN'];
const PERMANENT_STATUSES = [grpc.status.INVALID_ARGUMENT, grpc.status.UNAUTHENTICATED, grpc.status.PERMISSION_DENIED];

const { RoutingService, SegmentService } = grpc.loadPackageDefinition(
  protoLoader.loadSync(['epochstore/v1/routing_service.proto', 'epochstore/v1/segment_service.proto'], {
    includeDirs: [fileURLToPath(new URL('../../protocol/src/main/protobuf', import.meta.url))],
    longs: String,
    enums: String,
    defaults: true,
  }),
).epochstore.v1;

/** Returns `reply`, or throws its ErrorDetail. */
export function checkReply(reply) {
  if (reply.error) throw Object.assign(new Error(), reply.error);
  return reply;
}

function isRetryable(error) {
  if (error.reason !== undefined) return RETRYABLE_REASONS.includes(error.reason);
  return Number.isInteger(error.code) && !PERMANENT_STATUSES.includes(error.code);
}

/** Follows serving routes only. Following the others too would shorten a takeover's pause. */
export class Cluster {
  containerCount = 0;
  #addresses;
  #connections = new Map();
  #routes = new Map();
  #events = new EventEmitter();
  #metadata = new grpc.Metadata();
  #watch;
  #closed = false;

  constructor(addresses) {
    this.#addresses = addresses;
  }

  async connect() {
    this.#watchRoutes();
    await once(this.#events, 'update', { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) }).catch(() => {
      throw new Error(`no routing update from ${this.#addresses} within ${REQUEST_TIMEOUT_MILLIS} ms`);
    });
  }

  close() {
    this.#closed = true;
    this.#watch?.cancel();
    this.#connections.forEach(({ routing }) => routing.close());
  }

  /** Repeats `attempt(stub, metadata, options)` on the container's owner. It returns `{ call, result }`. */
  async callOwner(containerId, attempt) {
    const deadline = Date.now() + REQUEST_TIMEOUT_MILLIS;
    let lastError;
    while (Date.now() < deadline) {
      try {
        if (this.#routes.has(containerId)) return await this.#attemptCall(containerId, attempt, deadline);
      } catch (error) {
        if (!isRetryable(error)) throw error;
        if (error.redirect) this.#applyRoute(error.redirect);
        lastError = error;
      }
      await sleep(BACKOFF_MILLIS);
    }
    throw new Error(`request to container ${containerId} timed out; its outcome is unknown`, { cause: lastError });
  }

  /** Makes a unary call that states an expected version. `getReply` selects the message that has the error field. */
  async callVersioned(containerId, method, createRequest, getReply = (response) => response) {
    let expectedVersion = '0';
    for (;;) {
      let attemptCount = 0;
      try {
        return await this.callOwner(containerId, (stub, metadata, options) => {
          attemptCount++;
          let call;
          const response = new Promise((resolve, reject) => {
            const onResponse = (error, value) => (error ? reject(error) : resolve(value));
            call = stub[method](createRequest(expectedVersion), metadata, options, onResponse);
          });
          return { call, result: response.then(getReply).then(checkReply) };
        });
      } catch (error) {
        if (error.reason !== 'VERSION_MISMATCH') throw error;
        // An earlier attempt may have been applied, and a newer version would apply the call a second time.
        if (expectedVersion !== '0' && attemptCount > 1) {
          throw new Error(`the outcome of ${method} is unknown`, { cause: error });
        }
        expectedVersion = error.currentVersion;
      }
    }
  }

  async #attemptCall(containerId, attempt, deadline) {
    const { address } = this.#routes.get(containerId);
    const { call, result } = attempt(this.#getConnection(address).segments, this.#metadata, { deadline });
    // A paused owner never replies, so a route change must end the attempt.
    const cancelIfMoved = () => this.#routes.get(containerId).address !== address && call.cancel();
    this.#events.on('update', cancelIfMoved);
    try {
      return await result;
    } finally {
      this.#events.off('update', cancelIfMoved);
      call.cancel();
    }
  }

  async #watchRoutes() {
    for (let index = 0; !this.#closed; index++) {
      const { routing } = this.#getConnection(this.#addresses[index % this.#addresses.length]);
      this.#watch = routing.watchRoutes({}, this.#metadata);
      const timeout = setTimeout(() => this.#watch.cancel(), WATCH_TIMEOUT_MILLIS);
      try {
        for await (const update of this.#watch) {
          if (!update.stale) timeout.refresh();
          this.#applyUpdate(update);
        }
      } catch (error) {
        if (!isRetryable(error)) throw error;
      } finally {
        clearTimeout(timeout);
      }
      await sleep(BACKOFF_MILLIS);
    }
  }

  #applyUpdate(update) {
    if (update.clusterId) {
      this.#metadata.set('epochstore-cluster-id', update.clusterId);
      this.containerCount = update.containerCount;
    }
    this.#addresses = [...new Set([...this.#addresses, ...update.nodeAddresses])];
    update.routes.forEach((route) => this.#applyRoute(route));
    this.#events.emit('update');
  }

  #applyRoute(route) {
    const knownEpoch = BigInt(this.#routes.get(route.containerId)?.epoch ?? 0);
    if (route.serving && BigInt(route.epoch) > knownEpoch) this.#routes.set(route.containerId, route);
  }

  #getConnection(address) {
    if (!this.#connections.has(address)) {
      const credentials = grpc.credentials.createInsecure();
      const routing = new RoutingService(address, credentials, CHANNEL_OPTIONS);
      const segments = new SegmentService(address, credentials, { channelOverride: routing.getChannel() });
      this.#connections.set(address, { routing, segments });
    }
    return this.#connections.get(address);
  }
}
