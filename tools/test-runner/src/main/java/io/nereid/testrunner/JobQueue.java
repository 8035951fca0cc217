package io.nereid.testrunner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Runs jobs longest first, each on CPUs that no other job uses, since a cluster that lacks CPU time
 * misses its deadlines (journal/test-queue.md).
 */
final class JobQueue {
  private final List<Job> pendingJobs;
  private final BiFunction<Job, List<Integer>, JobResult> executor;
  private final BlockingQueue<JobResult> finishedJobs;
  private final Map<Job, JobResult> results = new HashMap<>();
  private final Map<Job, List<Integer>> assignedCpus = new HashMap<>();
  private final NavigableSet<Integer> freeCpus;

  /** No job may need more than all {@code cpus}, and every prerequisite must be in {@code jobs}. */
  JobQueue(List<Job> jobs, List<Integer> cpus, BiFunction<Job, List<Integer>, JobResult> executor) {
    this.pendingJobs = new ArrayList<>(jobs);
    this.executor = executor;
    this.finishedJobs = new ArrayBlockingQueue<>(jobs.size());
    this.freeCpus = new TreeSet<>(cpus);
    pendingJobs.sort(Comparator.comparingInt(job -> -getCriticalPathSeconds(job, jobs)));
  }

  /** Returns a result for every job, in the order in which {@code listener} got them. */
  List<JobResult> runJobs(Consumer<JobResult> listener) throws InterruptedException {
    List<JobResult> orderedResults = new ArrayList<>();
    for (int remaining = pendingJobs.size(); remaining > 0; remaining--) {
      startJobs();
      JobResult result = finishedJobs.take();
      freeCpus.addAll(Objects.requireNonNull(assignedCpus.remove(result.job())));
      results.put(result.job(), result);
      orderedResults.add(result);
      listener.accept(result);
    }
    return orderedResults;
  }

  private void startJobs() {
    for (Iterator<Job> jobs = pendingJobs.iterator(); jobs.hasNext(); ) {
      Job job = jobs.next();
      JobResult prerequisite = results.get(job.prerequisite());
      if (job.prerequisite() != null && prerequisite == null) {
        continue;
      }
      // If smaller jobs overtook this one, they could delay it until the end of the run.
      if (job.cost().cores() > freeCpus.size()) {
        return;
      }
      jobs.remove();
      List<Integer> cpus = freeCpus.stream().limit(job.cost().cores()).toList();
      cpus.forEach(freeCpus::remove);
      assignedCpus.put(job, cpus);
      if (prerequisite == null || prerequisite.hasPassed()) {
        Thread.ofPlatform().start(() -> finishedJobs.add(executeJob(job, cpus)));
      } else {
        finishedJobs.add(
            JobResult.ofFailure(job, "not run, since " + prerequisite.job().name() + " failed"));
      }
    }
  }

  private JobResult executeJob(Job job, List<Integer> cpus) {
    try {
      return executor.apply(job, cpus);
    } catch (RuntimeException e) {
      return JobResult.ofFailure(job, e.toString());
    }
  }

  private static int getCriticalPathSeconds(Job job, List<Job> jobs) {
    return job.cost().seconds()
        + jobs.stream()
            .filter(other -> job.equals(other.prerequisite()))
            .mapToInt(other -> getCriticalPathSeconds(other, jobs))
            .max()
            .orElse(0);
  }
}
