C     A fixed-form model with COMMON blocks, which appends to LOG.TXT.
C     Each run checks what it has loaded, and saves one more step.
      PROGRAM OLDSEA
      USE KEDGE
      INCLUDE 'mpif.h'
      PARAMETER (NX=7, NY=12)
      DOUBLE PRECISION U, TIME
      LOGICAL WET
      CHARACTER*8 TITLE
      COMMON /GRID/ J0, NJ
      COMMON /SEA/ TIME, U(2,NX,0:NY+1), WET(NX,NY)
      COMMON /TEXT/ TITLE
      TYPE(KEDGE_T) K
      TYPE(KEDGE_INFO_T) FROM
      CHARACTER(:), ALLOCATABLE :: PATH

      CALL MPI_INIT(IERR)
      CALL MPI_COMM_RANK(MPI_COMM_WORLD, ME, IERR)
      CALL MPI_COMM_SIZE(MPI_COMM_WORLD, NP, IERR)
      J0 = NY*ME/NP
      NJ = NY*(ME+1)/NP - J0
      U = -1
      CALL KEDGE_OPEN_MPI(K, 'oldsea', MPI_COMM_WORLD, IERR)
      IF (ME .EQ. 0) CALL KEDGE_OUTPUT_PATH(K, 'LOG.TXT', PATH, IERR)
      DO WHILE (KEDGE_LOADING(K, FROM, IERR))
         CALL STATE(K)
      END DO
      IF (IERR .LT. 0) ERROR STOP KEDGE_ERROR(K)
      N = INT(FROM%STEP)
      IF (N .EQ. 0) GO TO 20
      IF (NINT(TIME) .NE. N .OR. TITLE .NE. 'OLD SEA') ERROR STOP 1
      IF (ANY(NINT(U(2,:,:)) .NE. -1)) ERROR STOP 2
      DO J = 0, NJ+1
         DO I = 1, NX
            IF (NINT(U(1,I,J)) .NE. 1000*N+10*(J0+J)+I) ERROR STOP 3
            IF (J .LT. 1 .OR. J .GT. NJ) CYCLE
            IF (WET(I,MAX(J,1)) .NEQV. MOD(I+J0+J+N,3).EQ.0) STOP 4
         END DO
      END DO

   20 N = N + 1
      TIME = N
      TITLE = 'OLD SEA'
      FORALL (I=1:NX, J=0:NJ+1) U(1,I,J) = 1000*N + 10*(J0+J) + I
      FORALL (I=1:NX, J=1:NJ) WET(I,J) = MOD(I+J0+J+N,3) .EQ. 0
      IF (ME .EQ. 0) THEN
         OPEN (10, FILE=PATH, POSITION='APPEND')
         WRITE (10, '(I0, A, I0)') N, ' ON ', NP
         FLUSH (10)
      END IF
      DO WHILE (KEDGE_SAVING(K, N, IERR, KEDGE_REQUIRED))
         CALL STATE(K)
      END DO
      IF (IERR .EQ. KEDGE_OK) CALL KEDGE_WAIT(K, KEDGE_SAVED, IERR)
      IF (IERR .NE. KEDGE_OK) ERROR STOP KEDGE_ERROR(K)
      IF (ME .EQ. 0) WRITE (10, '(A)') 'UNSAVED'
      IF (ME .EQ. 0) CLOSE (10)
      CALL KEDGE_CLOSE(K, IERR)
      CALL MPI_FINALIZE(IERR)
      END

      SUBROUTINE STATE(K)
      USE KEDGE
      PARAMETER (NX=7, NY=12)
      DOUBLE PRECISION U, TIME
      LOGICAL WET
      CHARACTER*8 TITLE
      COMMON /GRID/ J0, NJ
      COMMON /SEA/ TIME, U(2,NX,0:NY+1), WET(NX,NY)
      COMMON /TEXT/ TITLE
      TYPE(KEDGE_T) K
      CALL KEDGE_FIELD(K, 'TIME', TIME, SAME=.TRUE.)
      CALL KEDGE_FIELD(K, 'U', U(1,:,0:NJ+1), (/NX,NY/), (/0,J0/),
     &                 HALO=(/0,1/))
      CALL KEDGE_FIELD(K, 'WET', WET(:,1:NJ), (/NX,NY/), (/0,J0/))
      CALL KEDGE_FIELD(K, 'TITLE', TITLE, SAME=.TRUE.)
      END
