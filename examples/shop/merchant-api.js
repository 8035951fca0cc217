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

  /**
   * @param {string} path
   * @param {object} body
   * @param {string} [idempotencyKey]
   */
  async post(path, body, idempotencyKey) {
    const response = await fetch(this.url + path, {
      method: 'POST',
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
