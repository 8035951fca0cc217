import { once } from 'node:events';
import http, { type IncomingMessage, type Server, type ServerResponse } from 'node:http';
import https from 'node:https';
import type { AddressInfo } from 'node:net';
import { buffer } from 'node:stream/consumers';
import { chooseLoopbackSubnet, type ClientJson, listUrls, mapUrls } from '../support/test-cluster.js';

export const FAULTS = [
  /** The request is delivered only by `releaseRequests`, long after its caller has given up. */
  'delay-request',
  'lose-response',
  'truncate-response',
  /** The request is delivered, and a captive portal's page comes back with status 200. */
  'html-response',
  'repeat-request',
  /** The request is lost, and the response to the previous submission comes back. */
  'repeat-response',
] as const;
export type Fault = (typeof FAULTS)[number];

export interface FaultRule {
  readonly fault: Fault;
  /** Which request it hits: the next read of a channel, submission, or ledger claim. */
  readonly at: keyof typeof TARGET_PATTERNS;
  /** Whether every later request gets no answer, until `clearFault`. */
  readonly isPersistent: boolean;
}

const TARGET_PATTERNS = {
  read: /^\/v1\/channels\/(?!.*\/stream)/,
  submission: /^\/v1\/transfers/,
  claim: /^\/v1\/claims/,
  stream: /\/stream/,
};
const PORTAL_PAGE = '<!doctype html><title>Hotel Wi-Fi</title><h1>Accept the terms</h1>\n';

interface Answer {
  readonly status: number;
  readonly headers: http.OutgoingHttpHeaders;
  readonly body: Buffer;
}

/** One device's network: an HTTP proxy in front of each node. */
export class FaultProxy {
  /** The network as the device sees it. */
  clientJson!: ClientJson;
  readonly #host = `${chooseLoopbackSubnet()}.1`;
  readonly #listeners = new Map<string, { server: Server; port: number }>();
  readonly #agent: https.Agent;
  readonly #delayedRequests: (() => Promise<unknown>)[] = [];
  readonly #openRequests = new Set<Promise<unknown>>();
  #armed: { rule: FaultRule; onInjected: () => void } | undefined;
  #isSilent = false;
  #lastSubmissionAnswer: Answer | undefined;

  private constructor(caCertificate: string | undefined) {
    this.#agent = new https.Agent({ ca: caCertificate, keepAlive: true });
  }

  static async start(clientJson: ClientJson): Promise<FaultProxy> {
    const proxy = new FaultProxy(clientJson.ca_certificate);
    for (const upstream of listUrls(clientJson)) {
      const server = http.createServer({ keepAliveTimeout: 0 }, (request, response) => {
        const handling = proxy.#handleRequest(upstream, request, response).catch(() => response.destroy());
        proxy.#openRequests.add(handling);
        void handling.then(() => proxy.#openRequests.delete(handling));
      });
      await once(server.listen(0, proxy.#host), 'listening');
      proxy.#listeners.set(upstream, { server, port: (server.address() as AddressInfo).port });
    }
    proxy.clientJson = mapUrls(
      clientJson,
      (url) => `http://${proxy.#host}:${proxy.#listeners.get(url)?.port ?? 0}`,
    );
    return proxy;
  }

  /** Resolves once the fault has hit a request. */
  injectFault(rule: FaultRule): Promise<void> {
    return new Promise((onInjected) => (this.#armed = { rule, onInjected }));
  }

  /** Waits for the nodes to finish what was delivered, and ends the requests that got no answer. */
  async clearFault(): Promise<void> {
    this.#armed = undefined;
    await Promise.allSettled(this.#openRequests);
    if (this.#isSilent) for (const { server } of this.#listeners.values()) server.closeAllConnections();
    this.#isSilent = false;
  }

  /** Offline, every connection is refused. */
  async setOnline(isOnline: boolean): Promise<void> {
    for (const { server, port } of this.#listeners.values()) {
      if (isOnline === server.listening) continue;
      if (isOnline) await once(server.listen(port, this.#host), 'listening');
      else server.close().closeAllConnections();
    }
  }

  /** Delivers the delayed requests, and waits for the zone's answers. */
  async releaseRequests(): Promise<void> {
    for (const sendRequest of this.#delayedRequests.splice(0)) await sendRequest().catch(() => undefined);
  }

  async stop(): Promise<void> {
    await this.setOnline(false);
    this.#agent.destroy();
  }

  async #handleRequest(upstream: string, request: IncomingMessage, response: ServerResponse): Promise<void> {
    const path = request.url ?? '';
    const body = await buffer(request);
    if (this.#isSilent) return;
    const openUpstream = () =>
      new Promise<IncomingMessage>((resolve, reject) => {
        const headers = { ...request.headers, host: new URL(upstream).host };
        const options = { method: request.method, headers, agent: this.#agent };
        https
          .request(upstream + path, options, resolve)
          .on('error', reject)
          .end(body);
      });
    const fetchAnswer = async (): Promise<Answer> => {
      const answer = await openUpstream();
      return { status: answer.statusCode ?? 0, headers: answer.headers, body: await buffer(answer) };
    };
    const sendAnswer = (answer: Answer) => response.writeHead(answer.status, answer.headers).end(answer.body);

    const armed = this.#armed && TARGET_PATTERNS[this.#armed.rule.at].test(path) ? this.#armed : undefined;
    if (!armed && TARGET_PATTERNS.stream.test(path)) {
      const answer = await openUpstream();
      response.writeHead(answer.statusCode ?? 0, answer.headers).flushHeaders();
      answer
        .on('error', () => response.destroy())
        .pipe(response)
        .on('close', () => answer.destroy());
    } else if (!armed) {
      const answer = await fetchAnswer();
      if (TARGET_PATTERNS.submission.test(path) && answer.status === 200) this.#lastSubmissionAnswer = answer;
      sendAnswer(answer);
    } else {
      const { fault, at, isPersistent } = armed.rule;
      this.#armed = undefined;
      this.#isSilent = isPersistent;
      const isDelivered = at !== 'stream' && fault !== 'delay-request' && fault !== 'repeat-response';
      const answer = isDelivered ? await fetchAnswer().catch(() => undefined) : undefined;
      if (fault === 'delay-request' && at !== 'stream') this.#delayedRequests.push(fetchAnswer);
      if (fault === 'repeat-request' && answer && !isPersistent) sendAnswer(await fetchAnswer());
      else if (fault === 'repeat-response' && at === 'submission' && this.#lastSubmissionAnswer)
        sendAnswer(this.#lastSubmissionAnswer);
      else if (fault === 'html-response')
        response.writeHead(200, { 'content-type': 'text/html' }).end(PORTAL_PAGE);
      else if (fault === 'truncate-response' && answer)
        response
          .writeHead(answer.status, answer.headers)
          .write(answer.body.subarray(0, answer.body.length >> 1), () => response.destroy());
      else if (!isPersistent) response.destroy();
      armed.onInjected();
    }
  }
}
