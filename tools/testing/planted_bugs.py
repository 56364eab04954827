"""Bugs that the tests must catch. `tools/test planted` tries each of them alone. See journal/simulation.md."""
from dataclasses import dataclass


@dataclass(frozen=True)
class PlantedBug:
    """Replaces the first `old` in a Java or Scala file by `new`. The test must then fail, and print `invariant`.

    The file is the one that contains `old`. If several do, it is that of the class `target`.
    """

    name: str
    invariant: str
    target: str
    old: str
    new: str
    test: str = "SimulationTest"
    method: str | None = "everyPromiseHoldsUnderEverySeed"


BUGS = [
    PlantedBug(
        "owner-does-not-verify-a-bundle", "P3 a reducer sees only", "BundleFetcher",
        ".filter(found -> found.checksum().equals(item.checksum))",
        ".map(found -> new Bundle(found.pieces().stream().map(p -> p.withChecksum(item.checksum)).toList()))"),
    PlantedBug(
        "tag-of-a-pushed-bundle-ignores-its-bytes", "P3 a reducer sees only", "Bundle",
        "hasher.putLong(piece.length()).putDigest(piece.digest());", "hasher.putLong(piece.length());",
        method="allPromisesHoldOnMirroredPairs"),
    PlantedBug(
        "reader-does-not-verify-a-piece", "P3 a reducer sees only", "PieceStream",
        "!found.equals(expected)", "false"),
    PlantedBug(
        "unit-is-delivered-twice", "P3 a reducer sees only", "PieceStream",
        "new ArrayDeque<>(pieces);", "new ArrayDeque<>(pieces); pieces.stream().limit(1).forEach(this.pieces::add);"),
    PlantedBug(
        "reader-does-not-check-that-it-has-every-piece", "P3 a reducer sees only", "LocalShuffle",
        "!sum.value().equals(handle.checksum())", "false"),
    PlantedBug(
        "node-obeys-a-deposed-driver", "P5 finished map outputs are reused", "ShuffleWorker",
        "drop.getEpoch() < latestEpoch.get()", "false"),
    PlantedBug(
        "model-of-the-journal-has-no-fence", "P4 a deposed driver writes nothing", "Journal",
        "writer != epoch", "false"),
    PlantedBug(
        "real-journal-has-no-fence", "aDeposedAttemptCanWriteNothing", "Writer",
        "fence.version()", "-1",
        test="AttemptTest", method=None),
    PlantedBug(
        "both-copies-may-be-on-one-host", "P2 a part is synced in two places", "PodMembership",
        "!domainOf(one).equals(domainOf(other))", "true"),
    PlantedBug(
        "earlier-map-outputs-are-ignored", "P5 finished map outputs are reused", "Shuffle",
        "report.input() < inputs.size()", "false"),
    PlantedBug(
        "frames-are-decoded-wrongly", "P6 nothing is sent twice", "RoundMember",
        "xorKnownUnits(group.get(), split, sender, span.offset(), coded);", ""),
    PlantedBug(
        "both-partners-send-every-frame", "aPairsRowsCrossTheLinkOnce", "RoundSender",
        "whoseTurn(member, order.turnOf(group.group)) == sender", "true",
        test="MirroredPairsTest", method=None),
    PlantedBug(
        "pair-cancels-what-only-one-partner-has-mapped", "P6 nothing is sent twice", "RoundPlan",
        "nodes.containsAll(participants.get(number).getNodesList())", "true",
        method="allPromisesHoldOnMirroredPairs"),
    PlantedBug(
        "pass-leaves-out-what-it-had-in-memory", "P6 nothing is sent twice", "UnitRepairer",
        "!buffered.isEmpty()", "false",
        method="roundsInPassesKeepThePromises"),
    PlantedBug(
        "failed-task-is-never-tried-again", "P4 every run ends", "TaskSet",
        "changed.addAll(unplaced);", ""),
    PlantedBug(
        "name-of-a-run-leaves-out-a-setting", "a run's name leaves out", "Stage",
        "settings.identity", "Nil",
        test="FamilyTest", method="allThatShapesItsRowsIsInTheName"),
    PlantedBug(
        "name-of-a-run-leaves-out-a-broadcast", "a run's name leaves out", "Family",
        "broadcast ${contents(from)}", "broadcast",
        test="FamilyTest", method="allThatShapesItsRowsIsInTheName"),
    PlantedBug(
        "name-of-a-slice-leaves-out-chunks", "each chunk is read once", "SliceCover",
        "range.foreach(position =>", "range.take(1).foreach(position =>",
        test="SliceCoverTest", method=None),
    PlantedBug(
        "slice-is-read-twice", "other rows than DuckDB's", "NodeRuns",
        "kept.slices.zip(made).map", "(kept.slices.zip(made) :+ kept.slices.zip(made).head).map",
        test="KeptRunsTest", method="aJobOnAnUnchangedTableMapsNoChunk"),
    PlantedBug(
        "kept-slice-is-not-read", "other rows than DuckDB's", "KeptPartitions",
        "stage, slices, own)", "stage, slices.diff(slices.find(_._2.isEmpty).toSeq), own)",
        test="KeptRunsTest", method="aJobOnAnUnchangedTableMapsNoChunk"),
    PlantedBug(
        "slice-gets-the-inputs-of-another", "a shuffle has other chunks than the slices", "KeptStage",
        "reused.isEmpty && places.size == whole.count", "reused.isEmpty",
        test="WrongRunsTest", method="aFilteredJobThatJoinsAllSlicesLosesNoDay"),
    PlantedBug(
        "run-lacks-rows", "the runs of a share have", "RunCutter",
        "else buffers.head.add(batch)", "else buffers.head.add(batch, Array.range(1, batch.numRows), batch.numRows - 1)",
        test="WrongRunsTest", method="againReusesNoSliceThatItsFilterCutsThrough"),
    PlantedBug(
        "rows-of-an-index-are-not-counted", "other rows than DuckDB's", "RunTable",
        "listed == rows ||", "listed <= rows ||",
        test="WrongRunsTest", method="anIndexThatLacksRowsIsGivenUpBeforeItIsRead"),
    PlantedBug(
        "again-reuses-a-slice", "expected: <0> but was: <2>", "RunSearch",
        "if (options.mayReuse) reusing", "if (options.mayReuse || wholeTable.nonEmpty) reusing",
        test="WrongRunsTest", method="againReusesNoSliceThatItsFilterCutsThrough"),
    PlantedBug(
        "dropped-rows-stay-in-runs", "it never held", "DroppedRows",
        "drop(node, spans.filter(stale))", "drop(node, spans.filter(stale).take(0))",
        test="BetweenNightsTest", method="aDroppedDaysRunsGoAndOtherDaysStay"),
    PlantedBug(
        "program-builds-an-index-that-cannot-fit", "aQueryBuildsNoIndexThatTheDisksCannotHold", "ProgramIndexes",
        "unbuiltBytes <= 0 ||", "unbuiltBytes >= 0 ||",
        test="ProgramIndexesTest", method="aQueryBuildsNoIndexThatTheDisksCannotHold"),
    PlantedBug(
        "runs-that-were-given-up-keep-their-name", "other rows than DuckDB's", "FamilyNames",
        "generation == Generations.FIRST", "generation != null",
        test="WrongRunsTest", method="againGivesUpAWrongRunOfANodeThatMissedIt"),
    PlantedBug(
        "reply-is-attached-to-the-wrong-row", "a reply does not match", "AttachExec",
        "number == rowsRead - 1", "(number - 1).max(0) == rowsRead - 1",
        test="RepliesTest", method="aDedupeSendsItsKeysAndGetsBackTheNumbersOfTheRowsThatStay"),
    PlantedBug(
        "reply-goes-to-the-wrong-chunk", "a reply does not match", "RowNumbersExec",
        "tags.iterator.map(_.toLong)", "tags.reverseIterator.map(_.toLong)",
        test="RepliesTest", method="aDedupeSendsItsKeysAndGetsBackTheNumbersOfTheRowsThatStay"),
    PlantedBug(
        "reply-drops-a-needed-sort", "does not get its rows in order", "Replies",
        "withLastMarked(withMissingSorts(best))", "withLastMarked(if (minRows < 0) withMissingSorts(best) else best)",
        test="RepliesTest", method="aRankingOrASortAggregateAboveAJoinGetsItsRowsInOrder"),
    PlantedBug(
        "bound-stage-drops-a-needed-sort", "does not get its rows in order", "RedundantSteps",
        "(child.outputOrdering, order)", "(child.outputOrdering, order.take(child.outputOrdering.size))",
        test="CheckedRulesTest", method="theOperatorsOfABoundStageGetTheirRowsInOrder"),
    PlantedBug(
        "name-of-a-stripe-ignores-its-values", "has other rows than DuckDB's", "StripedInput",
        "name.putDigest(run.digest)", "name.putLong(run.rows)",
        test="AdoptedResultsTest", method="aCorrectedValueChangesOnlyItsOwnStripe"),
    PlantedBug(
        "name-of-a-result-ignores-its-small-tables", "has other rows than DuckDB's", "Family",
        's"broadcast ${contents(from)}"', 's"broadcast ${from.schema}"',
        test="AdoptedResultsTest", method="aChangedSmallTableOrReplyChangesTheName"),
]
