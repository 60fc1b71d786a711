C     Two tracers drift round a ring, in a model that keeps its state in
C     COMMON blocks. Its header, legacy.inc, needs no change for Kedge.
C
C       gfortran -g legacy.f $(pkg-config --cflags --libs kedge-fortran)
C       kedge rehearse -- ./a.out
C
C     Take a line out of STATE, and the rehearsal names its variable.
      PROGRAM LEGACY
      USE KEDGE
      IMPLICIT NONE
      INCLUDE 'legacy.inc'
      TYPE(KEDGE_T) K
      TYPE(KEDGE_INFO_T) FROM
      INTEGER IERR, ISTEP, N

      CALL INIT
      CALL KEDGE_OPEN(K, IERR)
      IF (IERR .LT. 0) ERROR STOP KEDGE_ERROR(K)
      DO WHILE (KEDGE_LOADING(K, FROM, IERR))
        CALL STATE(K)
      END DO
      IF (IERR .LT. 0) ERROR STOP KEDGE_ERROR(K)

      DO ISTEP = INT(FROM%STEP) + 1, 300
        CALL ADVNCE
        IF (MOD(ISTEP, 100) .EQ. 0) THEN
          DO WHILE (KEDGE_SAVING(K, ISTEP, IERR, KEDGE_REQUIRED))
            CALL STATE(K)
          END DO
          IF (IERR .LT. 0) ERROR STOP KEDGE_ERROR(K)
        END IF
      END DO
      CALL KEDGE_CLOSE(K, IERR)

      OPEN (10, FILE='means.txt')
      WRITE (10, '(A, ES25.17)') (TRNAME(N), TRSUM(N)/NSUM, N = 1, NTR)
      CLOSE (10)
      END

C     Each member is a field, so it keeps its type and its shape.
C     GNEW is left out, since every step sets it before it is read.
      SUBROUTINE STATE(K)
      USE KEDGE
      IMPLICIT NONE
      INCLUDE 'legacy.inc'
      TYPE(KEDGE_T) K
      CHARACTER(LEN(TRNAME)), ALLOCATABLE :: TEXTS(:)

      CALL KEDGE_FIELD(K, 'tr', TR)
      CALL KEDGE_FIELD(K, 'gold', GOLD)
      CALL KEDGE_FIELD(K, 'trsum', TRSUM)
      CALL KEDGE_FIELD(K, 'nsum', NSUM)
C     An array of text goes through an allocatable copy.
      ALLOCATE (TEXTS, SOURCE=TRNAME)
      CALL KEDGE_TEXTS(K, 'trname', TEXTS)
      IF (KEDGE_IS_LOADING(K)) TRNAME = TEXTS
      END

      SUBROUTINE INIT
      IMPLICIT NONE
      INCLUDE 'legacy.inc'

      TRNAME(1) = 'heat'
      TRNAME(2) = 'salt'
      TR = 0
      TR(1, 1) = 20
      TR(NX / 2, 2) = 35
      GOLD = 0
      TRSUM = 0
      NSUM = 0
      END

C     One Adams-Bashforth step, and the sums of a time mean.
      SUBROUTINE ADVNCE
      IMPLICIT NONE
      INCLUDE 'legacy.inc'

      GNEW = 0.2D0 * (CSHIFT(TR, -1) - TR)
      TR = TR + 1.5D0 * GNEW - 0.5D0 * GOLD
      GOLD = GNEW
      TRSUM = TRSUM + TR(NX * 3 / 4, :)
      NSUM = NSUM + 1
      END
