/** A cache that keeps at least the `capacity` most recently used entries, and at most twice as many. */
export class BoundedCache<K, V> {
  #current = new Map<K, V>();
  #previous = new Map<K, V>();

  constructor(private readonly capacity: number) {}

  getOrCompute(key: K, computeValue: () => V): V {
    const cached = this.#current.get(key);
    if (cached !== undefined) return cached;
    const value = this.#previous.get(key) ?? computeValue();
    if (this.#current.size >= this.capacity) {
      this.#previous = this.#current;
      this.#current = new Map();
    }
    this.#current.set(key, value);
    return value;
  }
}
