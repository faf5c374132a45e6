package rules

import (
	"slices"

	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// operationOf returns a call's row.
func operationOf(call *meta.Call) *operation {
	switch {
	case call.Op == meta.OpAcquire && call.Space != 0:
		return &acquireLock
	case call.Op == meta.OpGetLease && call.Space != 0:
		return &testLock
	case call.Op == meta.OpClose && call.Flags&meta.AndSet != 0:
		return &setAndClose
	case call.Op == meta.OpSetAttr && call.Set == 0 && call.Flags&(meta.Abandon|meta.Whole) != 0:
		return &declareDeposit
	case call.Op == meta.OpPin && call.Cursor != 0:
		return &pinFurther
	case call.Op == meta.OpMoves && call.Flags&meta.Arrivals != 0:
		return &listArrivals
	}
	return &operations[call.Op]
}

func join(columns ...clauses) clauses { return slices.Concat(columns...) }

// What is common to writes (§6).
var (
	ofTheSession = clauses{
		{not(sessionIsLive), meta.SessionEnded},
		{sessionIsAnothers, meta.AccessDenied},
	}
	ofTheSlot = clauses{
		{isRepeated, keptReply},
		{isStale, meta.StaleRequest},
	}
	ofScarceRetries = clauses{
		{all(slotIsFree, outOf(live.RetryQuota)), meta.Overloaded},
		{all(not(byOperator), usesTwiceItsRetries), meta.Overloaded},
	}
	ofEveryDraft = clauses{
		{isTooMuchForLight, meta.NeedsHeavy},
		{all(overrunsAccount, not(writesSetting)), meta.NoSpace},
		{lacksRoom, meta.NoSpace},
	}
	afterEveryWrite = steps{raiseAnchors, chargeAccount, deliverEvents}
)

// Clauses that several rows share.
var (
	fenced   = clauses{{fenceIsLost, meta.LeaseLost}}
	subject  = clauses{{isRefused, subjectsRefusal}}
	target   = clauses{{ofTarget(isRefused), targetsRefusal}}
	guard    = clauses{{failsGuard, meta.VersionMismatch}}
	operator = clauses{{not(byOperator), meta.NotPermitted}}

	stillWritten = clauses{{all(flag(meta.IfClosed), hasWriter), meta.Conflict}}

	xattrEscapesLock = all(isRoot, byOperator, either(xattrNamesStore, either(xattrNamesHomes, xattrIsOfTools)))
	writesSetting    = all(writesXattr, xattrEscapesLock)

	intoDefault = clauses{{directoryHasDefault, meta.Retained}}

	mayNotTake = clauses{
		{directoryIsClosed, meta.AccessDenied},
		{isStuck, meta.NotPermitted},
		{all(isVolume, not(byOperator)), meta.NotPermitted},
		{all(isForward, not(byOperator)), meta.NotPermitted},
		{all(reachesCursor, isForward), meta.VersionMismatch},
	}
	notGrantable = clauses{
		{all(wants(meta.Shared), not(may(toRead))), meta.AccessDenied},
		{all(wants(meta.Exclusive), not(may(toWrite))), meta.AccessDenied},
		{leaseConflicts, meta.Conflict},
		{outOf(live.LeaseQuota), meta.NoSpace},
	}
	notMakeable = join(fenced, subject, clauses{
		{exists, meta.Exists},
		{directoryIsClosed, meta.AccessDenied},
		{directoryFailsGuard, meta.VersionMismatch},
	})
	notRemovable = join(fenced, subject, clauses{{not(exists), meta.NotFound}}, guard, mayNotTake, clauses{
		{protectedFromRemoval, meta.Retained},
	})
	notSettable = join(fenced, subject, guard, clauses{
		{not(sets(^meta.Set(0))), meta.OK},
		{all(protectedFromChange, not(reclassifies)), meta.Retained},
		{all(reclassifies, sets(meta.SetMode), addsSetID), meta.NotPermitted},
	}, where(sets(meta.SetContent|meta.SetSize), clauses{
		{is(meta.TypeDirectory), meta.IsDirectory},
		{not(is(meta.TypeFile)), meta.Invalid},
		{not(isWritable), meta.AccessDenied},
		{resizesContents, meta.Invalid},
	}), clauses{
		{all(sets(meta.SetUID), not(bySuperuser), not(all(isOwned, keepsUID))), meta.NotPermitted},
		{all(sets(meta.SetGID), not(bySuperuser), not(all(isOwned, gidIsAllowed))), meta.NotPermitted},
		{all(sets(meta.SetMode), not(isOwned)), meta.NotPermitted},
		{all(sets(meta.SetMode), is(meta.TypeSymlink)), meta.Invalid},
		{all(sets(meta.SetAtime), not(isOwned)), meta.NotPermitted},
		{all(sets(meta.SetMtime), not(isOwned), not(sets(meta.SetContent))), meta.NotPermitted},
		{all(sets(meta.SetAtimeNow|meta.SetMtimeNow), not(isOwned), not(isWritable)), meta.AccessDenied},
		{all(hasDefault, setsContents), meta.Retained},
	})
	notRetainable = clauses{
		{all(not(flag(meta.Default)), weakensRetention), meta.Retained},
		{all(givesRetainMode, untilHasPassed), meta.Invalid},
		{all(not(flag(meta.Default)), not(byOperator), exceedsLongestTerm), meta.NotPermitted},
	}
	reachesFar      = clauses{{all(not(flag(meta.Heavy)), reachIsAbove(meta.LightSteps)), meta.NeedsHeavy}}
	xattrsAreClosed = join(fenced, subject, guard, clauses{
		{all(protectedFromChange, not(xattrEscapesLock)), meta.Retained},
		{all(is(meta.TypeSymlink), not(isOwned)), meta.NotPermitted},
		{all(xattrIsPrivileged, not(bySuperuser)), meta.NotPermitted},
		{all(isStickyDirectory, not(isOwned)), meta.NotPermitted},
		{not(may(toWrite)), meta.AccessDenied},
	})
)

// Steps that SetAttr shares with Close.
var (
	setsContents = sets(meta.SetContent | meta.SetSize)
	draftSetting = changing(draftAttributes, only(isDeposit, only(savesPart, abandon), only(savesWhole, finish)))
	saveSetting  = steps{trashOverwritten, saveSubject, fixWay, followFootprint}
	fetchSetting = steps{fetchAudience, only(all(overrides, isMember), fetchWay)}
)

// How a writer says whether a deposit is whole (§8).
var (
	isDeposit  = all(isMember, is(meta.TypeFile), not(isFixed))
	savesPart  = all(flag(meta.Abandon), setsContents)
	savesWhole = all(flag(meta.Whole), handleMay(meta.Write))
	disowns    = all(flag(meta.Abandon), handleMay(meta.Write))
	breaksOff  = all(disowns, either(isPlain, flag(meta.Resume)))
	makesPart  = all(flag(meta.Abandon), isMember, not(is(meta.TypeDirectory)))
)

// namesWholeFile has the flags by which a Rename also finishes or locks a file (§8).
var namesWholeFile = flag(meta.Whole | meta.AndRetain | meta.AndHold)

// isHidden is for an entry of the root to which an operator gives a path (§8).
var isHidden = all(flag(meta.Hidden), byOperator, not(crosses), func(_ *request, f *found) bool { return f.parent == meta.Root })

// askForPins ends the reply about a lock whose other paths Pin has yet to protect.
var askForPins = steps{moreSection, firstParentSection}

// making is the row of an operation that makes an inode.
func making(further clauses, particulars ...step) operation {
	return operation{
		find:     steps{thePlace},
		refuse:   join(notMakeable, further, intoDefault),
		draft:    slices.Concat(steps{draftInode}, particulars, steps{only(makesPart, abandon), draftNewEntry}),
		disturbs: directories{ofThePlace},
		effects:  steps{enterSubject, only(opensToo, openSubject, only(wantsLease, grantLease))},
		reply:    steps{attrSection, only(opensToo, handleSection, only(wantsLease, leaseSection), only(isMember, vaultSection))},
		ahead:    steps{fetchParents},
	}
}

// changing is the draft of an operation that changes its subject.
func changing(edits ...step) steps {
	return slices.Concat(steps{noteCharge}, edits, steps{stampSubject, recharge, announceChange})
}

// removing is the row of Unlink or Rmdir.
func removing(further clauses) operation {
	return operation{
		find:     steps{thePlace},
		refuse:   join(notRemovable, further, stillWritten),
		draft:    steps{draftRemoval},
		disturbs: directories{ofThePlace, coveringSubject},
		effects:  steps{removeSubject},
		ahead:    steps{fetchParents, only(isVault, fetchWay), fetchJobs},
	}
}

var operations = [meta.LastOp + 1]operation{
	// Reading the namespace (§7).

	meta.OpStat: {
		find:   steps{theSubject},
		refuse: subject,
		reply:  steps{attrSection, only(all(flag(meta.WithHistory), underRules9), touchedSection)},
	},
	meta.OpReadlink: {
		find:   steps{theSubject},
		refuse: join(subject, clauses{{not(is(meta.TypeSymlink)), meta.Invalid}}),
		reply:  steps{targetSection},
	},
	meta.OpGetXattr: {
		find: steps{theSubject, theXattr},
		refuse: join(subject, clauses{
			{not(may(toRead)), meta.AccessDenied},
			{either(not(hasXattr), all(xattrIsTrusted, hidesTrusted)), meta.NoAttribute},
			{all(not(flag(meta.Heavy)), xattrIsLong), meta.NeedsHeavy},
		}),
		reply: steps{xattrValueSection},
		ahead: steps{xattrValueSection},
	},
	meta.OpListXattr: {
		find:   steps{theSubject},
		refuse: subject,
		reply:  steps{xattrNameSections},
		ahead:  steps{xattrNameSections},
	},
	meta.OpList: {
		find: steps{theSubject},
		refuse: join(subject, clauses{
			{not(is(meta.TypeDirectory)), meta.NotDirectory},
			{not(may(toRead | toSearch)), meta.AccessDenied},
		}),
		reply: steps{entrySections},
		ahead: steps{fetchEntries},
	},
	meta.OpPlaces: {
		refuse: clauses{{not(byAdministrator), meta.NotPermitted}},
		reply:  steps{placeSections},
		ahead:  steps{placeSections},
	},
	meta.OpMoves: {reply: steps{movesSection}},

	// Writing the namespace (§8).

	meta.OpCreate: making(where(opensToo, clauses{
		{outOf(live.HandleQuota), meta.NoSpace},
		{all(wantsLease, outOf(live.LeaseQuota)), meta.NoSpace},
	}), draftContent, draftPrefix, only(all(isMember, makesPlaceholder), abandon, only(underRules9, markStandIn))),
	meta.OpMkdir:   making(nil),
	meta.OpMknod:   making(clauses{{all(makesDevice, not(bySuperuser)), meta.NotPermitted}}, only(makesDevice, draftDevice)),
	meta.OpSymlink: making(nil, draftSymlink),
	meta.OpLink: {
		find: steps{theSubject, theTarget},
		refuse: join(fenced, subject, guard, target, clauses{
			{ofTarget(exists), meta.Exists},
			{ofTarget(directoryIsClosed), meta.AccessDenied},
			{is(meta.TypeDirectory), meta.NotPermitted},
			{isOrphan, meta.NotFound},
			{either(placeIsInVault, ofTarget(placeIsInVault)), meta.NotPermitted},
			{accountsDiffer, meta.CrossVolume},
			{hasMostLinks, meta.TooManyLinks},
			{protectedFromChange, meta.Retained},
			{retentionLasts, meta.Retained},
			{not(isOwned), meta.NotPermitted},
		}, aboutTarget(intoDefault)),
		draft:    steps{draftLink},
		disturbs: directories{ofTheTargetsPlace, coveringSubject},
		effects:  steps{shareSubject, linkSubject, recordArrivals},
		reply:    steps{attrSection},
		ahead:    steps{fetchParents, fetchJobs},
	},
	meta.OpUnlink: removing(clauses{{is(meta.TypeDirectory), meta.IsDirectory}}),
	meta.OpRmdir: removing(clauses{
		{not(is(meta.TypeDirectory)), meta.NotDirectory},
		{hasEntries, meta.NotEmpty},
	}),
	meta.OpRename: {
		find: steps{thePlace, theTarget},
		refuse: join(fenced, subject, target, clauses{{not(exists), meta.NotFound}}, guard, clauses{
			{ofTarget(failsTargetGuard), meta.VersionMismatch},
			{all(flag(meta.NoReplace), ofTarget(exists)), meta.Exists},
			{all(flag(meta.Exchange), not(ofTarget(exists))), meta.NotFound},
			{all(namesWholeFile, either(isTheTarget, either(is(meta.TypeDirectory), hasOtherLinks))), meta.Invalid},
			{all(flag(meta.Whole|meta.AndRetain), not(isOwned)), meta.NotPermitted},
			{all(flag(meta.AndHold), not(byOperator)), meta.NotPermitted},
			{all(flag(meta.Whole), is(meta.TypeFile), not(hasGivenContents)), meta.VersionMismatch},
			{isTheTarget, meta.OK},
			{isAboveTarget, meta.Invalid},
			{all(flag(meta.Exchange), targetIsAbove), meta.Invalid},
			{targetIsAbove, meta.NotEmpty},
			{either(accountsDiffer, vaultsDiffer), meta.CrossVolume},
			{all(crosses, aMover(isVolume)), meta.CrossVolume},
		}, mayNotTake, clauses{
			{all(protectedFromMoving, not(isHidden)), meta.Retained},
			{ofTarget(directoryIsClosed), meta.AccessDenied},
		}, aboutTarget(where(exists, mayNotTake)), clauses{
			{all(flag(meta.Exchange), ofTarget(protectedFromMoving)), meta.Retained},
		}, where(replaces, clauses{
			{ofTarget(protectedFromRemoval), meta.Retained},
			{all(is(meta.TypeDirectory), not(ofTarget(is(meta.TypeDirectory)))), meta.NotDirectory},
			{all(ofTarget(is(meta.TypeDirectory)), not(is(meta.TypeDirectory))), meta.IsDirectory},
			{ofTarget(hasEntries), meta.NotEmpty},
		}), where(crosses, clauses{
			{aMover(all(is(meta.TypeDirectory), not(may(toWrite)))), meta.AccessDenied},
			{all(placeIsInVault, aMover(is(meta.TypeDirectory))), meta.CrossVolume},
			{entersDefault, meta.CrossVolume},
			{all(flag(meta.Exchange), directoryHasDefault), meta.CrossVolume},
		}), aboutTarget(stillWritten), where(flag(meta.AndRetain), notRetainable)),
		draft: steps{
			only(replaces, draftReplacement), announceMoves, only(crosses, draftOpening),
			// A member that has been stamped is not settled, so its due retention runs from now.
			stampSubject,
			only(namesWholeFile,
				only(all(flag(meta.Whole), isMember), finish),
				only(flag(meta.AndRetain), draftRetention, only(isDraft, clearDefault)),
				only(flag(meta.AndHold), addHold, only(needsPin, draftPinAtNewPlace))),
			protectNewPaths,
		},
		disturbs: directories{ofThePlace, ofTheTargetsPlace, coveringSubject, coveringTarget},
		effects: steps{
			only(replaces, removeTarget), move, fixTargetsWay, changePins,
			only(crosses, recordMoves), recordArrivals,
		},
		ahead: steps{
			expectMove, fetchParents, fetchJobs, only(flag(meta.AndRetain|meta.AndHold), fetchTargetsWay),
			only(all(flag(meta.Override), aMover(either(needsAnchor, passesAnchorOn))), fetchWay, fetchTargetsWay),
		},
	},
	meta.OpSetAttr: {
		find:     steps{theSubject},
		refuse:   notSettable,
		draft:    draftSetting,
		disturbs: directories{coveringSubject},
		effects:  saveSetting,
		reply:    steps{attrSection},
		ahead:    fetchSetting,
	},
	meta.OpSetXattr: {
		find: steps{theSubject, theXattr},
		refuse: join(xattrsAreClosed, clauses{
			{all(hasXattr, flag(meta.NoReplace)), meta.Exists},
			{all(not(hasXattr), flag(meta.MustExist)), meta.NoAttribute},
			{all(not(hasXattr), hasMostXattrs), meta.NoSpace},
		}),
		draft:    changing(dropXattr, addXattr),
		disturbs: directories{coveringSubject},
		effects:  steps{saveSubject, saveLargeXattr, followFootprint},
		reply:    steps{attrSection},
		ahead:    steps{fetchAudience},
	},
	meta.OpRemoveXattr: {
		find:     steps{theSubject, theXattr},
		refuse:   join(xattrsAreClosed, clauses{{not(hasXattr), meta.NoAttribute}}),
		draft:    changing(dropXattr),
		disturbs: directories{coveringSubject},
		effects:  steps{saveSubject, saveLargeXattr, followFootprint},
		reply:    steps{attrSection},
		ahead:    steps{fetchAudience},
	},

	// Sessions, handles and leases (§9).

	meta.OpOpenSession: {
		refuse:  clauses{{outOf(live.SessionQuota), meta.NoSpace}},
		effects: steps{openSession},
		reply:   steps{newSessionSection},
	},
	meta.OpKeepAlive:    {effects: steps{keepAlive}},
	meta.OpCloseSession: {effects: steps{closeSession}},
	meta.OpNonce:        {reply: steps{nonceSection}},
	meta.OpRenew: {
		find:    steps{theLease},
		refuse:  clauses{{not(leaseIsHeld), meta.LeaseLost}},
		effects: steps{renewLease},
		reply:   steps{leaseSection},
	},
	meta.OpRelease: {
		find:    steps{theLease},
		refuse:  clauses{{not(leaseIsHeld), meta.LeaseLost}},
		effects: steps{releaseLease},
	},
	meta.OpAcquire: {
		find:    steps{theSubject},
		refuse:  join(subject, guard, notGrantable),
		effects: steps{grantLease},
		reply:   steps{leaseSection},
	},
	meta.OpGetLease: {
		find:   steps{theLease},
		refuse: clauses{{either(not(leaseExists), leaseIsDead), meta.LeaseLost}},
		reply:  steps{holderSection, leaseSection},
	},
	meta.OpOpen: {
		find: steps{theSubject},
		refuse: join(subject, guard, where(not(all(flag(meta.Created), isOwnedUnsealed)), clauses{
			{all(asksTo(meta.Read), not(may(toRead))), meta.AccessDenied},
			{all(asksTo(meta.Write), not(may(toWrite))), meta.AccessDenied},
		}), clauses{
			{all(asksTo(meta.Write), is(meta.TypeDirectory)), meta.IsDirectory},
			{all(asksTo(meta.Write), protectedFromChange), meta.Retained},
			{all(flag(meta.IfClosed), asksTo(meta.Write), isMember, hasWriter), meta.Conflict},
			{outOf(live.HandleQuota), meta.NoSpace},
		}, where(wantsLease, notGrantable)),
		draft:   steps{only(all(recordsOpens, is(meta.TypeFile)), sightOpening)},
		effects: steps{openSubject, only(wantsLease, grantLease)},
		reply:   steps{attrSection, handleSection, only(wantsLease, leaseSection)},
	},
	meta.OpClose: {
		find:    steps{theHandle, theLease},
		refuse:  clauses{{not(handleExists), meta.BadHandle}},
		draft:   steps{noteCharge, recharge, draftClosing},
		effects: steps{closeHandle, finishDeposit, only(leaseIsHeld, releaseLease)},
	},

	// Quotas (§10).

	meta.OpUsage: {
		find:   steps{theSubject},
		refuse: subject,
		reply: steps{
			lookInside, usageSection, only(placeIsInVault, vaultSection),
			only(isAbandoned, moreSection),
			only(flag(meta.WithDetails), gaugesSection),
			only(flag(meta.WithHistory), historySection),
		},
	},
	meta.OpSetQuota: {
		find:    steps{theSubject},
		refuse:  join(operator, subject, clauses{{not(canHaveAccount), meta.Invalid}}),
		draft:   steps{sightOrderForPlace},
		effects: steps{setQuota},
	},
	meta.OpSetUsage: {
		find:    steps{theSubject},
		refuse:  join(operator, subject, clauses{{not(hasAccount), meta.Invalid}}),
		draft:   steps{sightOrderForPlace},
		effects: steps{setUsage},
	},
	meta.OpSetShares:      {refuse: operator, draft: steps{sightOrder}, effects: steps{setShares}},
	meta.OpSetLongestTerm: {refuse: operator, draft: steps{sightOrder}, effects: steps{setLongestTerm}},
	meta.OpRevoke: {
		refuse:  operator,
		draft:   steps{sightOrder},
		effects: steps{revokeSessions, revokeFeeds},
		reply:   steps{only(leavesMore, moreSection)},
	},

	// Retention, holds and vaults (§11).

	meta.OpMakeVault: {
		find: steps{theSubject},
		refuse: join(fenced, operator, subject, guard, clauses{
			{not(is(meta.TypeDirectory)), meta.NotDirectory},
			{isOrphan, meta.NotFound},
			{either(isVault, isMember), meta.Exists},
			{isRoot, meta.Invalid},
			{hasEntries, meta.NotEmpty},
			{isLocked, meta.Retained},
		}),
		draft:    changing(draftVault),
		disturbs: directories{coveringSubject},
		effects:  steps{saveSubject, pinWay},
		reply:    steps{attrSection},
		ahead:    steps{fetchWay},
	},
	meta.OpRetain: {
		find: steps{theSubject},
		refuse: join(fenced, subject, guard, clauses{
			{not(isOwned), meta.NotPermitted},
			{all(flag(meta.Default), either(givesRetainMode, isMember)), meta.Invalid},
			{all(is(meta.TypeDirectory), either(isVault, isMember)), meta.Invalid},
		}, notRetainable, clauses{
			{all(flag(meta.Default), not(byOperator), hasDefaultMode), meta.NotPermitted},
		}, where(givesRetainMode, join(reachesFar, clauses{
			{all(isTooWide, not(all(flag(meta.Stepwise), byOperator))), meta.TooManyLinks},
		}))),
		draft: changing(
			only(not(flag(meta.Default)), draftRetention, anchorWay, only(all(givesRetainMode, isWithinReach), anchorParents)),
			only(either(flag(meta.Default), isDraft), clearDefault)),
		disturbs: directories{coveringSubject},
		effects:  steps{saveSubject, fixWay},
		reply:    steps{attrSection, only(all(givesRetainMode, isTooWide), askForPins...)},
		ahead:    steps{fetchAudience, fetchWay, only(all(givesRetainMode, isWithinReach), fetchReach)},
	},
	meta.OpHold: {
		find: steps{theSubject},
		refuse: join(fenced, subject, guard, operator, clauses{
			{hasHold, meta.Exists},
			{hasMostHolds, meta.NoSpace},
		}, reachesFar, clauses{
			{all(isTooWide, not(flag(meta.Stepwise))), meta.TooManyLinks},
		}),
		draft:    changing(addHold, only(needsPin, draftPin), only(isWithinReach, draftRemainingPins)),
		disturbs: directories{coveringSubject},
		effects:  steps{saveSubject, fixWay, changePins},
		reply:    steps{attrSection, only(isTooWide, askForPins...)},
		ahead:    steps{fetchAudience, fetchWay, only(isWithinReach, fetchReach)},
	},
	meta.OpUnhold: {
		find: steps{theSubject},
		refuse: join(fenced, subject, guard, operator, clauses{
			{all(not(hasHold), givesCursor), meta.OK},
			{not(hasHold), meta.NotFound},
			{cursorNamesOtherHold, meta.VersionMismatch},
		}, reachesFar),
		draft: steps{
			only(all(hasOneHold, pinsParents), only(isWithinReach, draftUnpinAll), only(not(isWithinReach), draftUnpin)),
			only(not(leavesMore), changing(dropHold)...),
		},
		disturbs: directories{coveringSubject},
		effects:  steps{saveSubject, changePins},
		reply:    steps{attrSection, only(leavesMore, moreSection, holdCursorSection)},
		ahead:    steps{fetchAudience, only(pinsParents, fetchUnpin), only(isWithinReach, fetchReach)},
	},
	meta.OpPin: {
		find:    steps{theSubject},
		refuse:  join(operator, subject, guard),
		draft:   steps{protectPath, only(needsPin, draftPin)},
		effects: steps{saveSubject, changePins},
		reply:   steps{only(hasOtherLinks, askForPins...)},
		ahead:   steps{fetchWay},
	},

	// Feeds (§12).

	meta.OpWatch: {
		find: steps{theSubject, theFeed},
		refuse: join(subject, clauses{
			{not(is(meta.TypeDirectory)), meta.NotDirectory},
			{isOrphan, meta.NotFound},
			{not(isOwned), meta.NotPermitted},
			{not(may(toRead | toSearch)), meta.AccessDenied},
			{all(not(feedGoesOn), either(outOf(live.WatchQuota), wayHasMostFeeds)), meta.NoSpace},
		}),
		effects: steps{only(not(feedGoesOn), beginFeed), only(feedIsProvisional, adoptFeed)},
		reply:   steps{attrSection, nextCursorSection},
	},
	meta.OpUnwatch: {
		find: steps{theSubject, theFeed},
		refuse: join(subject, clauses{
			{not(isOwned), meta.NotPermitted},
			{all(bySuperuser, not(byOperator), feedHasAnotherName), meta.NotPermitted},
		}),
		effects: steps{only(not(sparesFeed), endOwnFeed), only(overrides, endOwnersFeed)},
	},
	meta.OpChanges: {
		find: steps{theSubject, theFeed},
		refuse: join(subject, clauses{
			{not(isOwned), meta.NotPermitted},
			{not(feedIsCallers), meta.Invalid},
			{not(may(toRead | toSearch)), meta.AccessDenied},
			{feedIsForeign, meta.CursorExpired},
			{not(cursorNamesSequence), meta.CursorExpired},
		}),
		reply: steps{eventSections},
		ahead: steps{eventSections},
	},

	// The trash (§20).

	meta.OpTrash: {
		refuse: clauses{{not(byAdministrator), meta.NotPermitted}},
		reply:  steps{trashSections},
		ahead:  steps{trashSections},
	},
	meta.OpTrashXattr: {
		find: steps{only(byAdministrator, theNextLargeValue)},
		refuse: clauses{
			{not(byAdministrator), meta.NotPermitted},
			{not(hasNextLargeValue), meta.NoAttribute},
		},
		reply: steps{nextLargeValueSections},
	},
	meta.OpDropTrash: {
		find:    steps{only(byOperator, theTrashed)},
		refuse:  join(operator, clauses{{not(isTrashed), meta.NotFound}}),
		draft:   steps{only(wasDestroyed, doomSubject), sightOrderForInode},
		effects: steps{dropTrashed},
		ahead:   steps{fetchTrashedXattrs},
	},
	meta.OpSetGauge: {refuse: operator, draft: steps{only(not(setsRoom), sightOrder)}, effects: steps{setGivenGauge}},

	// Cache leases (§21).

	meta.OpCache: {
		find: steps{theSubject},
		refuse: join(subject, clauses{
			{not(is(meta.TypeDirectory)), meta.NotDirectory},
			{isOrphan, meta.NotFound},
			{not(may(toSearch)), meta.AccessDenied},
			{isContended, meta.Conflict},
			{either(callerIsBanned, outOf(live.CacheQuota)), meta.NoSpace},
		}),
		effects: steps{grantCacheLease},
		reply:   steps{cacheSection, lookInside, only(placeIsInVault, vaultSection)},
	},
	meta.OpRenewCache:   {effects: steps{renewCacheLeases}, reply: steps{renewedSection}},
	meta.OpReleaseCache: {effects: steps{releaseCacheLeases}},

	// The audit log (§22).

	meta.OpAudit: {
		refuse: where(flag(meta.WithDetails), clauses{
			{not(byAdministrator), meta.NotPermitted},
			{either(not(hasAuditRecord), either(cursorIsTrimmed, cursorIsAhead)), meta.CursorExpired},
		}),
		reply: steps{auditSection, only(flag(meta.WithDetails), pageSections)},
		ahead: steps{only(flag(meta.WithDetails), pageSections)},
	},
	meta.OpSetAudit: {refuse: operator, effects: steps{setAudit, recordOrderForLog}},
	meta.OpTrimAudit: {
		refuse: join(operator, clauses{
			{either(not(hasAuditRecord), cursorIsAhead), meta.Invalid},
			{not(givesLeap), meta.VersionMismatch},
		}),
		effects: steps{trimAudit, only(flag(meta.Override), recordOrderForLog)},
		reply:   steps{only(leavesMore, moreSection)},
	},
}

// The rows that a flag or a field selects.
var (
	acquireLock = operation{
		find: steps{theSubject, theRivalLock},
		refuse: join(subject, guard, clauses{
			{not(either(handleAllowsLock, all(isRoot, wantsSharedRange))), meta.AccessDenied},
			{leaseExists, meta.Conflict},
			{either(hasLocks(meta.MaxLocks), outOf(live.LeaseQuota)), meta.NoSpace},
		}, where(all(not(handleMay(meta.Write)), not(isOwned)), clauses{
			{hasLocks(meta.ReaderLocks), meta.NoSpace},
			{all(not(byAdministrator), nameHasLocks(meta.NameLocks)), meta.NoSpace},
			{all(not(byAdministrator), hasLocks(meta.CrowdLocks), nameHasLocks(meta.FewLocks)), meta.NoSpace},
		})),
		effects: steps{grantLock},
		reply:   steps{leaseSection},
	}
	testLock = operation{
		find:   steps{theSubject, theRivalLock},
		refuse: join(subject, clauses{{not(either(handleMay(meta.Read|meta.Write), isRoot)), meta.AccessDenied}}),
		reply:  steps{only(leaseExists, holderSection, leaseSection, rangeSection)},
	}
	pinFurther = operation{
		find:    steps{theNextParent},
		refuse:  operator,
		draft:   steps{only(hasPlace, anchorWay, only(not(givesRetainMode), draftFurtherPin))},
		effects: steps{only(hasPlace, saveSubject, changePins)},
		reply:   steps{only(hasPlace, moreSection, nextParentSection)},
		ahead:   steps{only(hasPlace, fetchWay, fetchFurtherPin)},
	}
	listArrivals   = operation{reply: steps{arrivalsSection}}
	declareDeposit = operation{
		find:   steps{theSubject},
		refuse: join(fenced, subject, guard),
		effects: steps{
			only(all(disowns, isStandIn), unmarkStandIn, saveSubject),
			only(isDeposit, only(savesWhole, finish, saveSubject), only(breaksOff, abandon, saveSubject)),
		},
		reply: steps{attrSection},
	}
	setAndClose = operation{
		find:     steps{theSubject, theLease},
		refuse:   notSettable,
		draft:    slices.Concat(draftSetting, steps{draftClosing}),
		disturbs: directories{coveringSubject},
		effects:  slices.Concat(saveSetting, steps{closeHandle, finishDeposit, only(leaseIsHeld, releaseLease)}),
		reply:    steps{attrSection},
		ahead:    fetchSetting,
	}
)
