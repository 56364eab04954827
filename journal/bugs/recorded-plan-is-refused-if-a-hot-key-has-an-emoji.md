# A sound recorded plan was refused if a hot key had an emoji as its 40th character

**Found by** testing of the plans that follow the rows.

**How it showed.** `reference --plan` said that the source files gave "other splitWindows".

**Cause.** The key's text was cut between the halves of a surrogate pair. The stored plan had `?` for the half, and the reference compared that with the half itself.

**Fix.** `PlanChoices.Choice` holds every value as it would be stored. Cutting by code points instead would have changed the text of any long key with an emoji, and so refused the earlier plans that have one.

**Test.** `ChoicesTest.aKeyThatIsCutInsideAnEmojiEqualsItsStoredForm`.
The test was seen to fail with the fix undone.

**Cost.** None.
