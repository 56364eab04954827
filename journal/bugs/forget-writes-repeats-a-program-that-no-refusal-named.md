# `--forget-writes` for an edited program doubled another's append

**Found by** the testing of the operator's tools.

**How it showed.** A refusal advised the option for the edited `report`. With it the unedited `billing` ran again too, since its input had grown. No message had named it.

**Cause.** The option held for every complete program of the night.

**Fix.** If any complete program is edited or refused, the option holds only for those and for the programs that need them. Another is refused first. The refusal of an edited program names the other edited ones.

**Test.** `RunIdTest.forgettingTheWritesOfAnEditedProgramRepeatsNoOtherBeforeItsOwnRefusal`. It was seen to fail without the fix.

**Cost.** To repeat both programs takes the command twice.
