const MAX_CONCURRENCY = 16;

/** Like `Promise.all(values.map(convert))`, with at most 16 conversions in progress. */
export async function mapConcurrently<T, R>(
  values: readonly T[],
  convert: (value: T) => Promise<R>,
): Promise<R[]> {
  const results: R[] = [];
  const remaining = values.entries();
  const convertRemaining = async () => {
    for (const [index, value] of remaining) results[index] = await convert(value);
  };
  await Promise.all(Array.from({ length: Math.min(values.length, MAX_CONCURRENCY) }, convertRemaining));
  return results;
}
