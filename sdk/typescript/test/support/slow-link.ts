import { once } from 'node:events';
import { type AddressInfo, connect, createServer, type Server, type Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { type ClientJson, listUrls, mapUrls } from './test-cluster.js';

const SEGMENT_BYTES = 1400;

/**
 * A phone's link: TCP proxies that share a bandwidth and add a round trip, with TLS passing through.
 * It counts round trips by causality, so a busy machine does not change the count as it would a time.
 */
export class SlowLink {
  clientJson!: ClientJson;
  /** The TCP payload in both directions. */
  byteCount = 0;
  /** The longest chain of round trips behind anything that the client has received. */
  roundTripCount = 0;
  readonly #servers: Server[] = [];
  readonly #sockets: Socket[] = [];
  readonly #busyUntil = { up: 0, down: 0 };

  private constructor(
    private readonly roundTripMillis: number,
    private readonly kilobitsPerSecond: number,
  ) {}

  static async start(
    clientJson: ClientJson,
    roundTripMillis: number,
    kilobitsPerSecond: number,
  ): Promise<SlowLink> {
    const link = new SlowLink(roundTripMillis, kilobitsPerSecond);
    const proxyUrls = new Map<string, string>();
    const getOrigin = (url: string) => new URL(url).origin;
    for (const url of new Set(listUrls(clientJson).map(getOrigin))) {
      const { protocol, hostname, port } = new URL(url);
      const server = createServer((client) => link.#relay(client, connect(Number(port), hostname)));
      link.#servers.push(server);
      // The node's certificate names its host.
      await once(server.listen(0, hostname), 'listening');
      proxyUrls.set(url, `${protocol}//${hostname}:${(server.address() as AddressInfo).port}`);
    }
    link.clientJson = mapUrls(clientJson, (url) =>
      url.replace(getOrigin(url), (origin) => proxyUrls.get(origin) ?? origin),
    );
    return link;
  }

  stop(): void {
    for (const server of this.#servers) server.close();
    for (const socket of this.#sockets) socket.destroy();
  }

  #relay(client: Socket, node: Socket): void {
    this.#sockets.push(client, node);
    const handshakeDepth = this.roundTripCount + 1;
    const connectedAt = performance.now() + this.roundTripMillis;
    let depth = handshakeDepth;
    const forward = (source: Socket, target: Socket, direction: 'up' | 'down') => {
      let deliveries = Promise.resolve();
      source.setNoDelay().on('error', () => target.destroy());
      source.on('close', () => void deliveries.then(() => target.end()));
      source.on('data', (chunk: Buffer) => {
        this.byteCount += chunk.length;
        if (direction === 'up') depth = Math.max(this.roundTripCount, handshakeDepth) + 1;
        const chunkDepth = depth;
        for (let offset = 0; offset < chunk.length; offset += SEGMENT_BYTES) {
          const segment = chunk.subarray(offset, offset + SEGMENT_BYTES);
          const sentAt = Math.max(performance.now(), this.#busyUntil[direction]);
          this.#busyUntil[direction] = sentAt + (8 * segment.length) / this.kilobitsPerSecond;
          const arrivesAt = Math.max(this.#busyUntil[direction], connectedAt) + this.roundTripMillis / 2;
          deliveries = deliveries.then(async () => {
            await sleep(Math.max(arrivesAt - performance.now(), 0));
            if (direction === 'down') this.roundTripCount = Math.max(this.roundTripCount, chunkDepth);
            target.write(segment);
          });
        }
      });
    };
    forward(client, node, 'up');
    forward(node, client, 'down');
  }
}
