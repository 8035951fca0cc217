/** An error with the HTTP status that the shop answers. */
export class HttpError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** A client of `nereid merchant serve`. */
export class MerchantApi {
  /**
   * @param {string} url
   * @param {string} apiKey
   */
  constructor(url, apiKey) {
    this.url = url;
    this.apiKey = apiKey;
  }

  /** @param {string} path */
  get(path) {
    return this.#send('GET', path);
  }

  /** @type {(path: string, body: object, idempotencyKey?: string) => Promise<any>} */
  post(path, body, idempotencyKey) {
    return this.#send('POST', path, body, idempotencyKey);
  }

  /** @type {(method: string, path: string, body?: object, idempotencyKey?: string) => Promise<any>} */
  async #send(method, path, body, idempotencyKey) {
    const response = await fetch(this.url + path, {
      method,
      headers: {
        authorization: `Bearer ${this.apiKey}`,
        ...(idempotencyKey && { 'idempotency-key': idempotencyKey }),
      },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(30_000),
    }).catch(() => {
      throw new HttpError(503, 'the merchant server did not answer; repeat the request');
    });
    const result = await response.json();
    if (!response.ok) throw new HttpError(response.status, result.message);
    return result;
  }
}
